package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv/keys"
)

func TestTransactionDoesNotMissItsWriteAfterAMove(t *testing.T) {
	for targetName, target := range map[string]int{"coordinator": 0, "third node": 1} {
		for name, statement := range map[string]string{
			"rows":  "SELECT count(*) FROM counters WHERE id = 200",
			"error": "SELECT 1 / count(*) FROM counters WHERE id = 200",
			"lock":  "SELECT count(*) FROM (SELECT FROM counters WHERE id = 200 FOR KEY SHARE) locked",
		} {
			t.Run(targetName+"/"+name, func(t *testing.T) {
				runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
					s.client.mustRunScript("BEGIN;" + incrementFirstCounter + "INSERT INTO counters VALUES (200, 0)")
					s.client.mustRunScript(incrementFirstCounter) // the coordinator forgets the range of the insert
					s.move(keys.AppendInteger(s.group, 200), s.nodes[target])
					time.Sleep(convergenceDelay)
					results, err := s.client.conn.Exec(s.ctx, statement).ReadAll()
					if err == nil {
						require.Equal(t, []string{"[1]"}, formatRows(results[0]))
					} else {
						require.Equal(t, "40001", getSQLState(err), err)
					}
				})
			})
		}
	}
}
