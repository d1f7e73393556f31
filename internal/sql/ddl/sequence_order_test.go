package ddl_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/kvtest"
	"spate/internal/sql"
)

// slowCounters delays and counts the transactions with which engines allocate sequence values.
type slowCounters struct {
	kv.DB
	allocationCount atomic.Int64
}

const allocationLatency = 30 * time.Millisecond

func (s *slowCounters) Begin(ctx context.Context, options kv.Options) (kv.Txn, error) {
	s.allocationCount.Add(1)
	time.Sleep(allocationLatency)
	return s.DB.Begin(ctx, options)
}

// sequenceCluster is a set of engines with one sequence s.
type sequenceCluster struct {
	counters slowCounters
	engines  []*sql.Engine
}

func runSequenceCluster(t *testing.T, nodeCount int, options string, test func(t *testing.T, c *sequenceCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &sequenceCluster{counters: slowCounters{DB: kvtest.New()}}
		for range nodeCount {
			c.engines = append(c.engines, sql.NewEngine(&c.counters, sql.Options{}))
		}
		require.Equal(t, []string{"CREATE SEQUENCE"}, c.newSession().run("CREATE SEQUENCE s "+options, ""))
		test(t, c)
		time.Sleep(time.Second) // Prefetches end.
	})
}

func (c *sequenceCluster) newSession() *spateSession {
	return newSpateSession(c.counters.DB, c.engines[0])
}

func (c *sequenceCluster) runOnNode(session *spateSession, node int, statement string) string {
	session.engine = c.engines[node%len(c.engines)]
	return session.run(statement, "")[0]
}

func TestBoundedSequenceYieldsEveryValue(t *testing.T) {
	runSequenceCluster(t, 4, "MAXVALUE 5100", func(t *testing.T, c *sequenceCluster) {
		session := c.newSession()
		require.Equal(t, "5000", c.runOnNode(session, 1, "SELECT max(nextval('s')) FROM generate_series(1, 5000)"))
		assert.Less(t, c.counters.allocationCount.Load(), int64(50))
		for expected := 5001; expected <= 5100; expected++ {
			require.Equal(t, strconv.Itoa(expected), c.runOnNode(session, expected/3, "SELECT nextval('s')"))
		}
		assert.Equal(t, "error 2200H", c.runOnNode(session, 0, "SELECT nextval('s')"))
	})
}

// drawConcurrently calls nextval on random nodes. It checks that values are distinct and that those of each session
// move in direction, and returns the largest magnitude and the number of calls that waited.
func (c *sequenceCluster) drawConcurrently(t *testing.T, sessionCount, callCount int, direction int64) (highest int64, waitCount int) {
	var mutex sync.Mutex
	var sessions sync.WaitGroup
	seen := map[int64]bool{}
	for index := range sessionCount {
		sessions.Go(func() {
			session, random, previous := c.newSession(), rand.New(rand.NewPCG(1, uint64(index))), int64(0)
			for range callCount {
				time.Sleep(20*time.Millisecond + time.Duration(random.Int64N(int64(40*time.Millisecond))))
				start := time.Now()
				value, err := strconv.ParseInt(c.runOnNode(session, random.Int(), "SELECT nextval('s')"), 10, 64)
				if !assert.NoError(t, err) || !assert.Greater(t, value*direction, previous) {
					return
				}
				previous = value * direction
				mutex.Lock()
				assert.False(t, seen[value], "duplicate value %d", value)
				seen[value], highest = true, max(highest, previous)
				if time.Since(start) > 0 {
					waitCount++
				}
				mutex.Unlock()
			}
		})
	}
	sessions.Wait()
	return highest, waitCount
}

func TestConcurrentSessionsExhaustBoundedSequenceExactly(t *testing.T) {
	runSequenceCluster(t, 4, "MAXVALUE 2000", func(t *testing.T, c *sequenceCluster) {
		highest, _ := c.drawConcurrently(t, 100, 20, 1)
		assert.EqualValues(t, 2000, highest)
	})
}

func TestSessionValuesAreMonotonicAndRarelyWait(t *testing.T) {
	const callCount = 150
	for _, test := range []struct {
		nodeCount, sessionCount int
		increment               int64
	}{{4, 8, 1}, {4, 100, -3}, {32, 200, 1}} {
		runSequenceCluster(t, test.nodeCount, fmt.Sprint("CACHE 2 INCREMENT ", test.increment), func(t *testing.T, c *sequenceCluster) {
			step := max(test.increment, -test.increment)
			highest, waitCount := c.drawConcurrently(t, test.sessionCount, callCount, test.increment/step)
			total := test.sessionCount * callCount
			t.Logf("%+v: %d calls, %d waits, %d allocations, %d values consumed", test, total, waitCount, c.counters.allocationCount.Load(), highest/step)
			assert.Less(t, waitCount, total/8)
			assert.Less(t, highest/step, int64(5*total))
		})
	}
}

func TestPrefetchDoesNotExtendBlockLifetime(t *testing.T) {
	runSequenceCluster(t, 2, "CACHE 32", func(t *testing.T, c *sequenceCluster) {
		require.Equal(t, "1", c.runOnNode(c.newSession(), 0, "SELECT nextval('s')"))
		require.Equal(t, "33", c.runOnNode(c.newSession(), 1, "SELECT nextval('s')"))
		time.Sleep(1400 * time.Millisecond)
		require.Equal(t, "16", c.runOnNode(c.newSession(), 0, "SELECT max(nextval('s')) FROM generate_series(1, 15)"))
		time.Sleep(1700 * time.Millisecond)
		assert.Equal(t, "65", c.runOnNode(c.newSession(), 0, "SELECT nextval('s')"))
	})
}
