package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSchemaChangesAndDeferrableReadersRunDuringMassScaleIn(t *testing.T) {
	const nodeCount = 24
	Run(t, Options{Seed: *firstSeed, NodeCount: nodeCount, MemoryBytes: 32 << 20}, func(t *testing.T, c *Cluster) {
		s, client := &scenario{Cluster: c, t: t}, startSQLClient(t, c)
		s.scaleOut(2 * nodeCount)
		require.NoError(t, s.Admin.Scale(s.ctx, nodeCount))
		for index := 0; len(s.ListNodes()) > nodeCount; index++ {
			start := time.Now()
			_, err := client.runScript(fmt.Sprintf("CREATE TABLE table_%d (id int PRIMARY KEY)", index))
			require.NoError(t, err)
			require.Less(t, time.Since(start), 700*time.Millisecond)
			_, err = client.runScript("BEGIN READ ONLY DEFERRABLE; SELECT count(*) FROM table_0; COMMIT")
			require.NoError(t, err)
		}
	})
}

// See journal/bugs/cluster/slow-seal-of-drained-node-fails-readers.md.
func TestKnownBugDeferrableReaderFailsDuringSlowSealOfDrainedNode(t *testing.T) {
	const script = "BEGIN READ ONLY DEFERRABLE; SELECT count(*) FROM counters; COMMIT"
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.scaleOut(len(s.nodes) + 1)
		recovery := s.holdRecovery()
		require.NoError(t, s.Admin.Scale(s.ctx, uint32(len(s.nodes))))
		recovery.waitForHit(nil)
		time.Sleep(convergenceDelay)
		require.Equal(t, "[3]", s.openSession("UPDATE counters SET total = 1", "BEGIN READ ONLY").requireRows("SELECT sum(total) FROM counters"))
		s.openSession().requireSQLState("40001", script)
		recovery.release()
		time.Sleep(convergenceDelay)
		s.openSession().requireRows(script)
	})
}
