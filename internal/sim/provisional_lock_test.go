package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProvisionalLockHolderProvesFreshnessOnlyAtCommit(t *testing.T) {
	// Both locks are on node 2.
	for _, lock := range []string{"SELECT pg_advisory_xact_lock(1)", "SELECT FROM counters WHERE id = 2 FOR UPDATE"} {
		for isolatedIndex := range 3 {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				session := s.openSession("SET spate.provisional_reads = on; SET statement_timeout = '5s'", "BEGIN", "SELECT FROM counters WHERE id = 0", "SELECT FROM counters")
				s.pauseAllControllers()
				s.nodes[isolatedIndex].Process.SetCutFromStorage(true)
				session.requireRows(lock)
				session.requireRows(fmt.Sprint("SELECT total FROM counters WHERE id = ", isolatedIndex))
				commit := session.startScript("COMMIT")
				commit.requireBlocked(t)
				s.nodes[isolatedIndex].Process.SetCutFromStorage(false)
				require.NoError(t, commit.wait(t))
			})
		}
	}
}
