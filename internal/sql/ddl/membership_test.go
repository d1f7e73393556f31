package ddl_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// PostgreSQL refuses to drop a grantor.
func TestMembershipOfDroppedGrantorDependsOnItsGrantor(t *testing.T) {
	session := newTestSession(t, "CREATE ROLE staff", "CREATE ROLE manager", "CREATE ROLE deputy", "CREATE ROLE clerk", "GRANT staff TO manager WITH ADMIN OPTION",
		"SET ROLE manager", "GRANT staff TO deputy WITH ADMIN OPTION", "SET ROLE deputy", "GRANT staff TO clerk", "SELECT set_config('role', 'none', false)", "DROP ROLE deputy")
	const isMember = "SELECT pg_has_role('clerk', 'staff', 'MEMBER')"
	for _, step := range [][2]string{
		{"REVOKE staff FROM manager", "error 2BP01"},
		{"BEGIN", "BEGIN"}, {"REVOKE staff FROM manager CASCADE", "REVOKE ROLE"}, {isMember, "f"}, {"ROLLBACK", "ROLLBACK"},
		{"DROP ROLE manager", "DROP ROLE"}, {"CREATE ROLE guest", "CREATE ROLE"}, {"GRANT staff TO guest", "GRANT ROLE"}, {isMember, "t"},
	} {
		assert.Equal(t, step[1], session.run(step[0], "")[0], step[0])
	}
}
