package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// holdRemoteKeys inserts the rows 100 to 109, which node 2 owns, in a transaction that stays open.
func (s *sqlScenario) holdRemoteKeys() *sqlClient {
	holder := newSQLClient(s.t, s.Cluster, rand.New(rand.NewPCG(2, 2)))
	holder.mustRunScript("BEGIN")
	holder.mustRunScript("INSERT INTO counters SELECT id, 0 FROM generate_series(100, 109) id")
	return holder
}

func TestTimeoutsBoundSpeculativeInsert(t *testing.T) {
	markParallel(t)
	inserts := ""
	for id := 100; id < 110; id++ {
		inserts += fmt.Sprintf("INSERT INTO counters VALUES (%d, 0);", id)
	}
	const update, insert = "UPDATE counters SET total = 1 WHERE id = 0", "INSERT INTO counters VALUES (100, 0)"
	for name, test := range map[string]struct {
		setup                []string
		script, expectedCode string
	}{
		"statement_timeout, local":                 {[]string{"SET statement_timeout = 1000", "BEGIN", "UPDATE counters SET total = 1 WHERE id = 2"}, insert, "57014"},
		"statement_timeout, interactive":           {[]string{"SET statement_timeout = 1000", "BEGIN", update}, insert, "57014"},
		"statement_timeout, one request":           {[]string{"SET statement_timeout = 1000"}, update + ";" + insert, "57014"},
		"statement_timeout, set after a statement": {[]string{"BEGIN"}, update + "; SET LOCAL statement_timeout = 1000;" + insert, "57014"},
		"lock_timeout":                             {[]string{"SET lock_timeout = 1000", "BEGIN", update}, inserts, "55P03"},
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				holder := s.holdRemoteKeys()
				for _, statement := range test.setup {
					s.client.mustRunScript(statement)
				}
				startedAt := time.Now()
				var elapsed time.Duration
				call := startCall(func() error {
					_, err := s.client.conn.Exec(s.ctx, test.script).ReadAll()
					elapsed = time.Since(startedAt)
					return err
				})
				time.Sleep(30 * time.Second)
				holder.mustRunScript("ROLLBACK")
				err := call.wait(t)
				require.Equal(t, test.expectedCode, getSQLState(err), "after %v: %v", elapsed, err)
				require.Less(t, elapsed, 1500*time.Millisecond)
			})
		})
	}
}
