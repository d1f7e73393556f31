package ddl_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

const resetRole = "SELECT set_config('role', 'none', false)"

// PostgreSQL refuses each of these removals of the deputy.
func TestMembershipOfRemovedGrantorDependsOnItsGrantor(t *testing.T) {
	const isMember = "SELECT pg_has_role('clerk', 'staff', 'MEMBER')"
	for _, removal := range []string{"DROP ROLE deputy", "REVOKE staff FROM deputy", "REVOKE ADMIN OPTION FOR staff FROM deputy", "GRANT staff TO deputy WITH ADMIN FALSE"} {
		session := newTestSession(t, "CREATE ROLE staff", "CREATE ROLE manager", "CREATE ROLE deputy", "CREATE ROLE clerk", "CREATE ROLE guest IN ROLE staff",
			"GRANT staff TO manager WITH ADMIN OPTION", "SET ROLE manager", "GRANT staff TO deputy WITH ADMIN OPTION", "SET ROLE deputy", "GRANT staff TO clerk", resetRole, removal)
		assert.Equal(t, []string{"t"}, session.mustRun(t, "REVOKE staff FROM guest CASCADE", isMember), removal)
		assert.Equal(t, []string{"f"}, session.mustRun(t, "REVOKE staff FROM manager CASCADE", isMember), removal)
	}
}

func TestAdministratorThatRevokesOwnMembershipKeepsOtherMembers(t *testing.T) {
	for _, behavior := range []string{"", " CASCADE"} {
		session := newTestSession(t, "CREATE ROLE manager CREATEROLE", "CREATE ROLE clerk", "SET ROLE manager", "CREATE ROLE staff", "GRANT staff TO clerk, manager",
			"REVOKE staff FROM manager"+behavior, resetRole)
		assert.Equal(t, []string{"t"}, session.mustRun(t, "SELECT pg_has_role('clerk', 'staff', 'MEMBER')"), behavior)
	}
}
