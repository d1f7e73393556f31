package sim

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/ops/admin"
)

// fetchReport decodes the reply of the admin server behind transport.
func fetchReport[T any](t *testing.T, transport *http.Transport, path string) (report T) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://operator"+path, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer token")
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.NoError(t, json.NewDecoder(response.Body).Decode(&report))
	return report
}

func TestOverviewIsTrueAcrossATakeover(t *testing.T) {
	const hotShare, clientCount = 0.3, 6
	options := getScenarioOptions()
	options.OmitsWitnesses = true // with them, the loss of a controller would slow the reads down
	runScenarioWithOptions(t, options, func(t *testing.T, s *scenario) {
		startSQLClient(t, s.Cluster).mustRunScript("CREATE TABLE seats (show int, seat int, PRIMARY KEY (show, seat))")
		transport := s.startAdminTransport(t)
		ctx, stop := context.WithCancel(s.ctx)
		var clients sync.WaitGroup
		defer clients.Wait()
		defer stop()
		for seed := range uint64(clientCount) {
			client := newSQLClient(t, s.Cluster, rand.New(rand.NewPCG(seed, 1)))
			clients.Go(func() {
				for seat := int64(0); ctx.Err() == nil; seat++ {
					show := 100 + seat
					if seat%10 < 10*hotShare {
						show = 7
					}
					_, _ = client.query("SELECT * FROM seats WHERE show = $1 AND seat = $2", show, seat) // a failure lowers the request rate
				}
			})
		}
		time.Sleep(8 * time.Second)
		before := fetchReport[admin.Overview](t, transport, "/v1/overview")
		require.NotEmpty(t, before.HotKeys)
		require.Regexp(t, " = 7$", before.HotKeys[0].Name)
		require.InDelta(t, hotShare, before.HotKeys[0].Share, 0.12)

		for _, controller := range s.ListControllers() {
			controller.Kill(false)
		}
		require.Nil(t, fetchReport[admin.Overview](t, transport, "/v1/overview").Partitions, "an empty list would read as 0 partitions")
		s.StartController()
		time.Sleep(12 * time.Second)
		later := fetchReport[admin.Overview](t, transport, "/v1/overview").History[len(before.History):]
		require.GreaterOrEqual(t, len(later), 2)
		for _, point := range later {
			require.Greater(t, point.RequestRate, 0.5*before.History[len(before.History)-1].RequestRate)
			require.Positive(t, point.StorageRate)
		}
	})
}

func TestReportsNameTheCauseOfSlowRequests(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		holder := startSQLClient(t, s.Cluster)
		holder.mustRunScript("CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1)")
		transport, waiter := s.startAdminTransport(t), newSQLClient(t, s.Cluster, rand.New(rand.NewPCG(1, 1)))
		time.Sleep(5 * time.Second)
		holder.mustRunScript("BEGIN; SELECT * FROM seats WHERE id = 1 FOR UPDATE")
		var waiting sync.WaitGroup
		waiting.Go(func() { _, _ = waiter.runScript("/* job */ DELETE FROM seats WHERE id = 1") }) // the report has its SQLSTATE
		time.Sleep(2 * time.Second)
		holder.mustRunScript("ROLLBACK; SET log_min_duration_statement = 0")
		waiting.Wait()
		for range 30 {
			holder.mustRunScript("SELECT * FROM seats")
		}
		time.Sleep(2 * time.Second)

		slowest := fetchReport[admin.Activity](t, transport, "/v1/activity").SlowStatements[0]
		require.Equal(t, "DELETE FROM seats WHERE id = ?", slowest.Text)
		require.Empty(t, slowest.SQLState)
		require.Regexp(t, `^(remote_)?lock \d{4} ms`, slowest.Causes)
		rows := fetchReport[admin.Overview](t, transport, "/v1/overview").SlowRequests
		require.GreaterOrEqual(t, len(rows), 2)
		require.Equal(t, fmt.Sprint("node ", slowest.Node), rows[1].Name)
		require.Regexp(t, `^(remote_)?lock `, rows[1].Causes)
	})
}
