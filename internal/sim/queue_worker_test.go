package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The waiter has two conflicts, locks the range, and then waits for a row whose holder has yet to write it.
func TestRetryLockYieldsToHolderOfFirstRow(t *testing.T) {
	for name, test := range map[string]struct{ order, earlyStatement string }{
		"primary key":           {order: "id"},
		"written before":        {order: "id", earlyStatement: "UPDATE jobs SET is_done = true WHERE id = 3"},
		"index on another node": {order: "position"},
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				s.openSession("CREATE TABLE jobs (id int PRIMARY KEY, position int, is_done bool)", "CREATE INDEX ON jobs (position) WHERE NOT is_done",
					"INSERT INTO jobs SELECT n, n, false FROM generate_series(1, 9) n")
				s.separateIndexFromRows()
				lockJob := func(id int) sqlSession {
					return s.openSession("BEGIN", fmt.Sprintf("SELECT FROM jobs WHERE id = %d FOR UPDATE", id))
				}
				holders := []sqlSession{lockJob(1)}
				claim := s.openSession("BEGIN").startScript("SELECT id FROM jobs WHERE NOT is_done ORDER BY " + test.order + " LIMIT 1 FOR UPDATE")
				claim.requireBlocked(t)
				holders = append(holders, lockJob(2), lockJob(3)) // They are younger, so a deadlock would abort them.
				if test.earlyStatement != "" {
					holders[2].requireRows(test.earlyStatement)
				}
				for index, holder := range holders {
					claim.requireBlocked(t)
					holder.requireRows(fmt.Sprintf("UPDATE jobs SET is_done = true WHERE id = %d", index+1))
					holder.requireRows("COMMIT")
					time.Sleep(100 * time.Millisecond)
				}
				require.NoError(t, claim.wait(t))
				s.openSession().requireSQLState("55P03", "SELECT FROM jobs WHERE id = 4 FOR UPDATE NOWAIT")
			})
		})
	}
}

// separateIndexFromRows puts the rows of table jobs on one node, and its index on another.
func (s *sqlScenario) separateIndexFromRows() {
	s.client.mustRunScript("SELECT spate_split('jobs', '1'), spate_split('jobs', '100000')")
	ranges := s.getView().Ranges
	s.move(ranges[len(ranges)-2].Start, s.nodes[0])
	s.move(ranges[len(ranges)-1].Start, s.nodes[1])
	time.Sleep(convergenceDelay)
}
