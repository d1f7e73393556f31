package sim

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/keys"
)

func TestSequenceServesManyNodes(t *testing.T) {
	markParallel(t)
	for _, cache := range []string{"CACHE 1", "CACHE 2"} {
		t.Run(cache, func(t *testing.T) { checkSequenceOnManyNodes(t, cache) })
	}
}

func checkSequenceOnManyNodes(t *testing.T, cache string) {
	options := getScenarioOptions()
	options.NodeCount = 80
	Run(t, options, func(t *testing.T, c *Cluster) {
		s := &sqlScenario{scenario: &scenario{Cluster: c, t: t}, proxy: c.StartProxy(), client: newSQLClient(t, c, rand.New(rand.NewPCG(1, 1)))}
		s.client.mustRunScript("CREATE SEQUENCE ids " + cache)
		var mutex sync.Mutex
		var values []int64
		var longest time.Duration
		result := s.runContendingClients(160, time.Second, func(client *sqlClient, _ int64) error {
			time.Sleep(30 * time.Millisecond)
			start := time.Now()
			result, err := client.query("SELECT nextval('ids')")
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				values, longest = append(values, parseInteger(result.Rows[0][0])), max(longest, time.Since(start))
			}
			return err
		})
		t.Logf("the longest call took %v", longest)
		require.Zero(t, result.failureCount.Load())
		require.Less(t, longest, 250*time.Millisecond)
		slices.Sort(values)
		require.Len(t, slices.Compact(values), len(values))
	})
}

func TestRowAndItsGrowingIndexesCommitOnOneNode(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.client.mustRunScript(`CREATE TABLE jobs (id bigserial PRIMARY KEY, status text, due_at timestamptz, counter_id int REFERENCES counters);
			CREATE INDEX ON jobs (status); CREATE INDEX ON jobs (due_at); CREATE INDEX ON jobs (counter_id)`)
		// A boundary inside each neighbouring shard isolates the shard of ID 66100.
		s.client.mustRunScript("SELECT spate_split('jobs', '65800'), spate_split('jobs', '66400')")
		ranges := s.getView().Ranges
		for index, node := range []*Node{s.nodes[2], s.nodes[0], s.nodes[2]} {
			s.move(ranges[len(ranges)-3+index].Start, node)
		}
		time.Sleep(convergenceDelay)
		statistics := &s.nodes[0].Engine.Statistics
		previousCount := statistics.SingleNodeCommits.Load()
		s.client.mustRunScript("INSERT INTO jobs VALUES (66100, 'new', now(), NULL)")
		require.Equal(t, previousCount+1, statistics.SingleNodeCommits.Load())
	})
}

// beginSpeculation returns a transaction of one request at node 0.
func (s *scenario) beginSpeculation() *scriptedTxn {
	txn, err := s.nodes[0].Engine.Begin(s.ctx, kv.Options{MayTakeOverLocks: true, IsRerunnable: true})
	require.NoError(s.t, err)
	txn.Speculate(true)
	return &scriptedTxn{txn, s.t, s.ctx}
}

// hasCalledOtherNode reports whether run took virtual time.
func hasCalledOtherNode(run func()) bool {
	start := time.Now()
	run()
	return time.Since(start) > 0
}

func TestRemoteDeltaIsSentWithPrepareUntilCounterIsEmpty(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.write(1, 1)
		takeOne := func() (isApplied, hasCalled bool, err error) {
			buyer := s.beginSpeculation()
			hasCalled = hasCalledOtherNode(func() { isApplied, err = addAmount(s.ctx, buyer, getAccountKey(1), -1) })
			require.NoError(t, err)
			return isApplied, hasCalled, buyer.commit()
		}
		isApplied, hasCalled, err := takeOne()
		require.NoError(t, err)
		require.True(t, isApplied)
		require.False(t, hasCalled)

		_, _, err = takeOne()
		requireRetryable(t, kv.Conflict, err)
		rerun := s.begin(s.nodes[0])
		_, err = addAmount(s.ctx, rerun, getAccountKey(1), -1)
		require.NoError(t, err)
		rerun.Rollback()

		isApplied, hasCalled, err = takeOne()
		require.NoError(t, err)
		require.False(t, isApplied)
		require.True(t, hasCalled)
		s.requireDurableAmounts(0, 0)
	})
}

func TestLockedRowIsReadOnce(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.write(1, 5)
		writer := s.beginSpeculation()
		require.True(t, hasCalledOtherNode(func() { writer.read(1, kv.Exclusive) }))
		require.False(t, hasCalledOtherNode(func() { require.EqualValues(t, 5, writer.read(1, kv.Exclusive)) }))
		require.EqualValues(t, 6, writer.put(1, 6).read(1, kv.Exclusive))
		require.NoError(t, writer.commit())
	})
}

func TestLargeBatchIsLockedOnAllOwnersAtOnce(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		batch := [][]byte{getAccountKey(1), getAccountKey(2)}
		for suffix := range int64(8) {
			batch = append(batch, keys.AppendInteger(getAccountKey(2), suffix))
		}
		holder, locker := s.begin(s.nodes[1]).put(1, 9), s.beginSpeculation()
		defer locker.Rollback()
		var values [][]byte
		lock := startCall(func() (err error) {
			values, err = locker.GetBatch(s.ctx, batch, kv.ReadOptions{Mode: kv.Exclusive})
			return err
		})
		lock.requireBlocked(t)
		_, err := holder.Get(s.ctx, getAccountKey(2), kv.ReadOptions{Mode: kv.Exclusive, Wait: kv.NoWait})
		require.ErrorIs(t, err, kv.ErrLockUnavailable)
		require.NoError(t, holder.commit())
		require.NoError(t, lock.wait(t))
		require.EqualValues(t, 9, decodeAmount(values[0]))
	})
}

func TestWriteThatIsBufferedAfterMoveCommits(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		writer := s.beginSpeculation()
		s.move(encodeRoute(1), s.nodes[2])
		writer.read(1, kv.Exclusive)
		require.NoError(t, writer.put(1, 6).commit())
		s.requireAmounts(0, 6)
	})
}

func TestBufferedWriteFailsIfItsPartitionWasElsewhere(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		writer := s.beginSpeculation().put(1, 6)
		s.move(encodeRoute(1), s.nodes[2])
		time.Sleep(convergenceDelay)
		writer.read(0, kv.Unlocked) // replaces the cached route
		require.Zero(t, writer.read(1, kv.Unlocked), "the read must have missed the write")
		s.move(encodeRoute(1), s.nodes[1])
		time.Sleep(convergenceDelay)
		requireRetryable(t, kv.Conflict, writer.commit())
	})
}
