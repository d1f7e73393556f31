package ddl_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// These tests are expected to fail: each passes while its bug shows.

// See journal/bugs/dump/foreign-key-to-unlogged-table-breaks-dump.md.
func TestKnownBugViewWithConflictingCollationsIsAccepted(t *testing.T) {
	session := newTestSession(t, `CREATE TABLE codes (a text COLLATE "C", b text COLLATE "POSIX")`)
	assert.Equal(t, []string{"CREATE VIEW"}, session.run("CREATE VIEW joined AS SELECT a || b AS code FROM codes", ""))
}
