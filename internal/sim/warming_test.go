package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/row"
)

const warmedAccountCount, warmedRowCount = 384, 200

// runWarmingScenario gives node 0 many accounts, each with narrow rows in a file. Wide rows separate them, so each needs a GET.
func runWarmingScenario(t *testing.T, test func(*testing.T, *scenario)) {
	options := getScenarioOptions()
	options.MemoryBytes, options.IsPlacementManual = 1<<30, true
	runScenarioWithOptions(t, options, func(t *testing.T, s *scenario) {
		s.splitAccounts(warmedAccountCount)
		s.moveAccounts(warmedAccountCount, func(int64) *Node { return s.nodes[0] })
		random := rand.NewChaCha8([32]byte{})
		var mutations []kv.Mutation
		for account := range int64(warmedAccountCount) {
			for index := range int64(warmedRowCount) {
				value := make([]byte, 32)
				_, _ = random.Read(value)
				mutations = append(mutations, kv.Mutation{Key: encodeKey(accountIndex, account, index), Value: row.AppendBytes(nil, 1, value)})
			}
			wide := make([]byte, 70<<10)
			_, _ = random.Read(wide)
			mutations = append(mutations, kv.Mutation{Key: encodeKey(ledgerIndex, account), Value: row.AppendBytes(nil, 1, wide)})
			if account%4 == 3 {
				s.runAtOwner(0, func(txn kv.Txn) error { return txn.Write(s.ctx, mutations) })
				mutations = nil
			}
		}
		time.Sleep(5 * time.Second) // the rows are flushed
		test(t, s)
	})
}

// countColdAccounts reads a row of every account at once.
func (s *scenario) countColdAccounts() (count int) {
	var readers []*scriptedTxn
	var reads []pendingCall
	for account := range int64(warmedAccountCount) {
		reader := s.begin(s.nodes[1])
		defer reader.Rollback()
		readers = append(readers, reader)
		reads = append(reads, startCall(func() error {
			_, err := reader.Get(s.ctx, encodeKey(accountIndex, account, 1), kv.ReadOptions{})
			return err
		}))
	}
	for index, read := range reads {
		require.NoError(s.t, read.wait(s.t))
		count += min(1, readers[index].GetStatistics().StorageReads)
	}
	return count
}

func TestTargetWarmsSeveralBatchesAtOnce(t *testing.T) {
	runWarmingScenario(t, func(t *testing.T, s *scenario) {
		start := time.Now()
		s.moveAccounts(warmedAccountCount, func(int64) *Node { return s.nodes[1] })
		t.Logf("%d moves took %v", warmedAccountCount, time.Since(start))
		require.Less(t, time.Since(start), 400*time.Millisecond+2*StoreOptions.MaxLatency, "with the head updates of the release and the acquire")
		require.Zero(t, s.countColdAccounts())
	})
}

func TestSuccessorsAreWarmSoonAfterFailover(t *testing.T) {
	runWarmingScenario(t, func(t *testing.T, s *scenario) {
		start := time.Now()
		s.nodes[0].Process.Kill(false)
		s.waitForOwner(0, s.nodes[0])
		t.Logf("the failover took %v", time.Since(start))
		time.Sleep(100 * time.Millisecond)
		require.Zero(t, s.countColdAccounts())
	})
}

func TestTargetLoadsFileThatIsFlushedWhileItWarms(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		_, reads, move := s.startMoveToColdTarget()
		require.NoError(t, s.begin(s.nodes[0]).put(0, 1).commit())
		time.Sleep(1300 * time.Millisecond) // a checkpoint flushes the row
		reads.release()
		require.NoError(t, move.wait(t))
		reader := s.begin(s.nodes[1])
		require.EqualValues(t, 1, reader.read(0, kv.Snapshot))
		require.Zero(t, reader.GetStatistics().StorageReads)
	})
}
