package sim

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/kv/keys"
	"spate/internal/sql/sqlerr"
)

const (
	zoneCount = 3
	// goodLatency bounds the latency of a request that counts as goodput.
	goodLatency  = time.Second
	retryBackoff = 100 * time.Millisecond
)

// zoneLoad is an open loop of increments through one connection pool.
type zoneLoad struct {
	requestRate     int
	connectionCount int32
	// twoRowPercent is the share of requests that increment a second row.
	twoRowPercent int
	// A request waits up to poolTimeout for a connection, which it closes after a further clientTimeout. 0 selects statementTimeout.
	poolTimeout, clientTimeout time.Duration
	// retryTimeout is how long a request that gets 40001 returns to the pool and runs again.
	retryTimeout time.Duration
	// hotPercent is the share of requests whose first row is drawn from those of the first node.
	hotPercent int
	// preparesOnce keeps the driver from preparing the increment of one row again after each error.
	preparesOnce bool
	// hasUniqueRequests gives each increment of one row a further parameter, by which a proxy can tell its retries from other requests.
	hasUniqueRequests bool
}

// zoneRequest is one finished request of a zoneLoad.
type zoneRequest struct {
	rows       []int64
	start, end time.Time
	err        error
}

// zonedCluster runs a zoneLoad and list-append clients. Its nodes and proxies are spread over zoneCount zones, and
// zone 0 has a proxy that no client uses.
type zonedCluster struct {
	*sqlScenario
	lists *sqlWorkload
	// firstView is the cluster state at the start of the load.
	firstView   *cluster.View
	idleProxy   *Proxy
	requestRate atomic.Int64
	stopLoad    func()

	requestsMu sync.Mutex
	requests   []zoneRequest
}

// runZonedCluster checks the history once test has returned.
func runZonedCluster(t *testing.T, options Options, load zoneLoad, test func(*testing.T, *zonedCluster)) {
	options.Seed, options.MemoryBytes, options.OmitsWitnesses, options.LogRetention = *firstSeed, 64<<20, true, time.Minute
	Run(t, options, func(t *testing.T, base *Cluster) {
		c := &zonedCluster{sqlScenario: &sqlScenario{scenario: &scenario{Cluster: base, t: t, nodes: base.ListNodes()}}, lists: newSQLWorkload(t, base)}
		c.network.update(func() { c.network.hasBackoff = true })
		c.proxy, c.client = c.ListProxies()[0], c.lists.admin
		rowCount := max(keyCount, 4*options.NodeCount)
		c.client.mustRunScript(fmt.Sprintf("CREATE TABLE totals (id int PRIMARY KEY, total int); INSERT INTO totals SELECT id, 0 FROM generate_series(0, %d) id", rowCount-1))
		splitTable(c.client, "totals", 1, rowCount)
		for _, current := range c.getView().Ranges { // the newest table has the last group
			if len(current.Start) > keys.GroupLength {
				c.group = slices.Clip(current.Start[:keys.GroupLength])
			}
		}
		c.spreadRows(c.group, 1, rowCount)
		c.spreadRows(c.lists.group, keyCount/6, keyCount)
		c.startLoad(load, int64(rowCount))
		defer c.stopLoad()
		time.Sleep(time.Second) // every client has chosen its proxy
		c.idleProxy = c.StartProxy()
		time.Sleep(2 * time.Second)
		c.firstView = c.getView()
		test(t, c)
		c.stopLoad()
		c.checkHistory()
	})
}

// spreadRows gives consecutive partitions of step rows to consecutive nodes.
func (c *zonedCluster) spreadRows(group []byte, step, rowCount int) {
	var moves sync.WaitGroup
	for index := range rowCount / step {
		moves.Go(func() { c.move(keys.AppendInteger(group, int64(index*step)), c.nodes[index%len(c.nodes)]) })
	}
	moves.Wait()
}

func (c *zonedCluster) startLoad(load zoneLoad, rowCount int64) {
	const listClientCount = 4
	ctx, cancel := context.WithCancel(c.ctx)
	pool := c.openPool(load.connectionCount)
	var clients sync.WaitGroup
	c.stopLoad = sync.OnceFunc(func() {
		cancel()
		clients.Wait()
		pool.Close()
	})
	for index := range uint64(listClientCount) {
		client := newSQLClient(c.t, c.Cluster, rand.New(rand.NewPCG(*firstSeed, index)))
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				c.lists.runLists(client)
			}
		})
	}
	c.requestRate.Store(int64(load.requestRate))
	random := rand.New(rand.NewPCG(*firstSeed, listClientCount))
	clients.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Second / time.Duration(c.requestRate.Load())) {
			rows := []int64{random.Int64N(rowCount)}
			if nodeCount := int64(len(c.nodes)); load.hotPercent > 0 && random.IntN(100) < load.hotPercent {
				rows[0] = max(nodeCount, rows[0]-rows[0]%nodeCount) // the range of row 0 has moved with the end of the lists
			}
			if random.IntN(100) < load.twoRowPercent {
				rows = append(rows, (rows[0]+1+random.Int64N(rowCount-1))%rowCount)
			}
			clients.Go(func() { c.incrementRows(pool, rows, load) })
		}
	})
}

var errNoPooledConnection = fmt.Errorf("%w: the pool is exhausted", errNotConnected)

func (load zoneLoad) sendIncrement(pool *pgxpool.Pool, rows []int64) error {
	ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(load.poolTimeout, statementTimeout))
	defer cancel()
	conn, err := pool.Acquire(ctx)
	if err != nil {
		return errNoPooledConnection
	}
	defer conn.Release()
	ctx, cancel = context.WithTimeout(context.Background(), cmp.Or(load.clientTimeout, statementTimeout))
	defer cancel()
	incrementRow, arguments := "UPDATE totals SET total = total + 1 WHERE id = $1", []any{rows[0]}
	if load.hasUniqueRequests {
		incrementRow, arguments = incrementRow+" AND $2::text IS NOT NULL", append(arguments, fmt.Sprintf("%p", rows))
	}
	if load.preparesOnce {
		if _, err := conn.Conn().Prepare(ctx, incrementRow, incrementRow); err != nil {
			return err
		}
	}
	if len(rows) == 1 {
		_, err = conn.Exec(ctx, incrementRow, arguments...)
	} else {
		_, err = conn.Exec(ctx, "UPDATE totals SET total = total + 1 WHERE id IN ($1, $2)", rows[0], rows[1])
	}
	return err
}

func (c *zonedCluster) incrementRows(pool *pgxpool.Pool, rows []int64, load zoneLoad) {
	request := zoneRequest{rows: rows, start: time.Now()}
	request.err = load.sendIncrement(pool, rows)
	for getSQLState(request.err) == sqlerr.SerializationFailure && time.Since(request.start) < load.retryTimeout {
		time.Sleep(retryBackoff)
		request.err = load.sendIncrement(pool, rows)
	}
	request.end = time.Now()
	c.requestsMu.Lock()
	defer c.requestsMu.Unlock()
	c.requests = append(c.requests, request)
}

func (c *zonedCluster) checkHistory() {
	acknowledged, possible := map[int64]int64{}, map[int64]int64{}
	for _, request := range c.requests {
		for _, row := range request.rows {
			if request.err == nil {
				acknowledged[row]++
			}
			if getOutcome(request.err).MayCommit() {
				possible[row]++
			}
		}
	}
	start := time.Now()
	results := c.client.mustRunScript("SELECT id, elements FROM lists; SELECT id, total FROM totals")
	c.lists.checkLists(start, results[0].Rows)
	require.GreaterOrEqual(c.t, len(results[1].Rows), len(possible))
	for _, values := range results[1].Rows {
		row, total := parseInteger(values[0]), parseInteger(values[1])
		require.GreaterOrEqual(c.t, total, acknowledged[row], "row %d lost an increment", row)
		require.LessOrEqual(c.t, total, possible[row], "row %d has an increment that was refused or ran twice", row)
	}
}

func isInFirstZone(node uint64) bool { return node%zoneCount == 0 }

func (c *zonedCluster) listZoneNodes() []*Node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *Node) bool { return !isInFirstZone(node.ID) })
}

// avoidsFirstZone reports whether no row of request was in zone 0 before the fault.
func (c *zonedCluster) avoidsFirstZone(request zoneRequest) bool {
	return !slices.ContainsFunc(request.rows, func(row int64) bool {
		return isInFirstZone(c.firstView.FindRange(keys.AppendInteger(c.group, row)).Owner)
	})
}

// setZoneCut separates zone 0, with controller in it, from storage and from all other processes.
func (c *zonedCluster) setZoneCut(controller *Process, isCut bool) {
	zone := append(listNodeProcesses(c.listZoneNodes()), controller, c.idleProxy.Process)
	others := append(listNodeProcesses(c.ListAllNodes()), c.ListControllers()...)
	for _, proxy := range c.ListProxies() {
		others = append(others, proxy.Process)
	}
	others = slices.DeleteFunc(others, func(p *Process) bool { return slices.Contains(zone, p) })
	c.network.update(func() { // SetCut would wake every stream for each pair
		for _, p := range zone {
			p.isCutFromStorage = isCut
			for _, other := range others {
				if !isCut {
					c.network.delayUntilRetransmission(p, other)
					c.network.delayUntilRetransmission(other, p)
				}
				c.network.isCut[[2]*Process{p, other}], c.network.isCut[[2]*Process{other, p}] = isCut, isCut
			}
		}
	})
}

// waitForFailover returns the time until the successors of nodes have acquired all their ranges.
func (c *zonedCluster) waitForFailover(nodes []*Node) time.Duration {
	start := time.Now()
	WaitUntil(c.t, "the successors own every range", func() bool {
		return !slices.ContainsFunc(c.getView().Ranges, func(current *cluster.Range) bool {
			return slices.ContainsFunc(nodes, func(node *Node) bool { return current.Owner == node.ID || current.Source == node.ID })
		})
	})
	c.t.Logf("the failover of %d nodes took %v", len(nodes), time.Since(start))
	return time.Since(start)
}

// requestSummary describes the requests that arrived in a period.
type requestSummary struct {
	count, errorCount int
	// goodCount counts those that succeeded within goodLatency.
	goodCount  int
	maxLatency time.Duration
}

// summarizeRequests stops the load, and describes the requests from start until end. matches may be nil, which selects all.
func (c *zonedCluster) summarizeRequests(start, end time.Time, matches func(zoneRequest) bool) (summary requestSummary) {
	c.stopLoad()
	for _, request := range c.requests {
		if request.start.Before(start) || request.start.After(end) || matches != nil && !matches(request) {
			continue
		}
		latency := request.end.Sub(request.start)
		summary.count++
		summary.maxLatency = max(summary.maxLatency, latency)
		if request.err != nil {
			summary.errorCount++
		} else if latency <= goodLatency {
			summary.goodCount++
		}
	}
	c.t.Logf("%d requests in %v: %d good, %d errors, the slowest took %v", summary.count, end.Sub(start), summary.goodCount, summary.errorCount, summary.maxLatency)
	require.Positive(c.t, summary.count)
	return summary
}

// requireNormalService requires every request from start until end to succeed promptly.
func (c *zonedCluster) requireNormalService(start, end time.Time) {
	c.t.Helper()
	summary := c.summarizeRequests(start, end, nil)
	require.Zero(c.t, summary.errorCount)
	require.Less(c.t, summary.maxLatency, slowRequestLatency)
}
