package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"spate/internal/kv/keys"
)

// movingTable is a table with a range for every rowsPerRange rows, and clients that use it while all ranges move.
type movingTable struct {
	*scenario
	group      []byte
	rangeCount int64
	clients    sync.WaitGroup
	loadCtx    context.Context
}

const rowsPerRange = 10

func runMovingTable(t *testing.T, rangeCount int, startClients func(*movingTable)) {
	options := getScenarioOptions()
	options.MemoryBytes, options.IsPlacementManual = 1<<30, true
	runScenarioWithOptions(t, options, func(t *testing.T, s *scenario) {
		admin := startSQLClient(t, s.Cluster)
		admin.mustRunScript(fmt.Sprintf(
			"CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters SELECT id, 0 FROM generate_series(0, %d) id", rowsPerRange*rangeCount))
		ctx, stop := context.WithCancel(s.ctx)
		m := &movingTable{scenario: s, group: splitTable(admin, "counters", rowsPerRange, rowsPerRange*rangeCount), rangeCount: int64(rangeCount), loadCtx: ctx}
		defer m.clients.Wait()
		defer stop()
		startClients(m)
		time.Sleep(500 * time.Millisecond)
		m.moveAllRanges()
		time.Sleep(convergenceDelay)
	})
}

func (m *movingTable) startClient(seed uint64, sendRequest func(*sqlClient)) {
	client := newSQLClient(m.t, m.Cluster, rand.New(rand.NewPCG(seed, 6)))
	m.clients.Go(func() {
		for m.loadCtx.Err() == nil {
			sendRequest(client)
		}
	})
}

func (m *movingTable) moveAllRanges() {
	view := m.getView()
	var moves errgroup.Group
	for index := range m.rangeCount {
		moved := view.FindRange(keys.AppendInteger(slices.Clone(m.group), rowsPerRange*index+rowsPerRange/2))
		target := m.nodes[(slices.Index(m.nodes, m.findNode(moved.Owner))+1)%len(m.nodes)]
		moves.Go(func() error { return m.Admin.MovePartition(m.ctx, moved.Id, target.ID) })
	}
	require.NoError(m.t, moves.Wait())
}

func TestPauseOfMovingRange(t *testing.T) {
	markParallel(t)
	const rangeCount, probeCount = 400, 100
	headUpdate := 3 * StoreOptions.MaxLatency / 2 // with the wait for the running one
	for name, test := range map[string]struct {
		spanningClientCount uint64
		maxPause            time.Duration
	}{
		"release and commit":          {0, 85*time.Millisecond + 2*headUpdate},
		"outcome, release and commit": {200, 125*time.Millisecond + 3*headUpdate},
	} {
		t.Run(name, func(t *testing.T) {
			pauses := make([]time.Duration, probeCount)
			runMovingTable(t, rangeCount, func(m *movingTable) {
				for seed := range test.spanningClientCount {
					m.startClient(seed, func(c *sqlClient) {
						drawRow := func() int64 { return rowsPerRange*c.random.Int64N(rangeCount) + c.random.Int64N(rowsPerRange-1) }
						_, _ = c.query("UPDATE counters SET total = total + 1 WHERE id IN ($1, $2)", drawRow(), drawRow()) // only load
					})
				}
				warmAt := time.Now().Add(400 * time.Millisecond)
				for index := range pauses {
					m.startClient(0, func(c *sqlClient) {
						start := time.Now()
						if _, err := c.query("UPDATE counters SET total = total + 1 WHERE id = $1", int64(rowsPerRange*(index+1)*rangeCount/probeCount-1)); err != nil {
							t.Error(err)
						}
						if start.After(warmAt) {
							pauses[index] = max(pauses[index], time.Since(start))
						}
					})
				}
			})
			slices.Sort(pauses)
			t.Logf("longest request per range: median %v, maximum %v", pauses[probeCount/2], pauses[probeCount-1])
			require.Less(t, pauses[probeCount-1], test.maxPause)
		})
	}
}
