package sim

import (
	"cmp"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
)

// rangeUsage records for how long the clients' open transactions have used one range without a gap.
type rangeUsage struct {
	mu                   sync.Mutex
	useCount             int
	busySince, idleSince time.Time
}

// minUsageGap is the shortest gap that the owner must notice. It observes the outcome of a transaction later than the client does.
const minUsageGap = 10 * time.Millisecond

func (u *rangeUsage) beginUse() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.useCount == 0 && time.Since(u.idleSince) >= minUsageGap {
		u.busySince = time.Now()
	}
	u.useCount++
}

// endUse returns the time since the last gap.
func (u *rangeUsage) endUse() time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.useCount--
	u.idleSince = time.Now()
	return time.Since(u.busySince)
}

// A move may abort a transaction only if one of its ranges has been in use for all of maxPostponement.
func TestPlannedMoveSparesInteractiveTransactions(t *testing.T) {
	markParallel(t)
	const rangeCount, clientCount, maxPostponement = 200, 100, 2 * time.Second
	for name, thinkTime := range map[string]time.Duration{"prompt clients": 2 * time.Millisecond, "slow clients": 100 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			var usages [rangeCount]rangeUsage
			runMovingTable(t, rangeCount, func(m *movingTable) {
				for client := range int64(clientCount) { // Each has its own rows, so there is no conflict.
					m.startClient(uint64(client), func(c *sqlClient) {
						var usedRanges []int64
						var statementErr error
						err := c.runTransaction(func() error {
							for _, statement := range []string{"SELECT total FROM counters WHERE id = $1", "UPDATE counters SET total = 1 WHERE id = $1"} {
								id := client + clientCount*c.random.Int64N(rowsPerRange*rangeCount/clientCount)
								usedRanges = append(usedRanges, id/rowsPerRange)
								usages[id/rowsPerRange].beginUse()
								if _, statementErr = c.query(statement, id); statementErr != nil {
									return statementErr
								}
								time.Sleep(time.Duration(c.random.Int64N(int64(2 * thinkTime))))
							}
							return nil
						})
						var busyDuration time.Duration
						for _, index := range usedRanges {
							busyDuration = max(busyDuration, usages[index].endUse())
						}
						var failure *pgconn.PgError
						if err != nil && assert.ErrorAs(t, cmp.Or(statementErr, err), &failure) {
							assert.Equal(t, "40001", failure.Code)
							assert.Regexp(t, "^move:", failure.Detail)
							assert.GreaterOrEqual(t, busyDuration, maxPostponement, "client %d was aborted in ranges %v", client, usedRanges)
						}
					})
				}
			})
		})
	}
}

func TestOpenTransactionPostponesMoveOnlyBriefly(t *testing.T) {
	for name, test := range map[string]struct {
		options                  kv.Options
		isOverloaded             bool
		minDuration, maxDuration time.Duration
	}{
		"idle":       {minDuration: 2 * time.Second, maxDuration: 2500 * time.Millisecond},
		"overloaded": {isOverloaded: true, maxDuration: 500 * time.Millisecond},
		"read only":  {options: kv.Options{FixesSnapshot: true}, maxDuration: 200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				s.beginWith(s.nodes[1], test.options).read(0, kv.Snapshot)
				if test.isOverloaded {
					time.AfterFunc(300*time.Millisecond, s.nodes[0].ReportOverload)
				}
				start := time.Now()
				s.move(encodeRoute(0), s.nodes[2])
				require.GreaterOrEqual(t, time.Since(start), test.minDuration)
				require.Less(t, time.Since(start), test.maxDuration)
			})
		})
	}
}

func (x *scriptedTxn) takePinnedLock(key []byte) {
	_, err := x.Get(x.ctx, key, kv.ReadOptions{Mode: kv.Exclusive, IsPinned: true})
	require.NoError(x.t, err)
}

func TestPlannedMoveWaitsForEveryInteractiveWriter(t *testing.T) {
	for name, begin := range map[string]func(*scenario) *scriptedTxn{
		"many reads": func(s *scenario) *scriptedTxn {
			writer := s.begin(s.nodes[0])
			for index := range int64(300) {
				_, err := writer.Get(s.ctx, encodeKey(accountIndex, 0, 1, index), kv.ReadOptions{})
				require.NoError(s.t, err)
			}
			writer.read(0, kv.Snapshot)
			return writer.put(1, 1)
		},
		"advisory lock in another partition": func(s *scenario) *scriptedTxn {
			writer := s.begin(s.nodes[0])
			writer.takePinnedLock(encodeKey(ledgerIndex, 0, 1))
			return writer.put(0, 1)
		},
		"fixed snapshot": func(s *scenario) *scriptedTxn {
			return s.beginWith(s.nodes[0], kv.Options{FixesSnapshot: true}).put(0, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				s.Split(t, encodeRoute(0, 1))
				writer := begin(s)
				move := startCall(func() error {
					return s.Admin.MovePartition(s.ctx, s.getView().FindRange(encodeRoute(0)).Id, s.nodes[2].ID)
				})
				time.Sleep(time.Second)
				require.NoError(t, writer.commit())
				require.NoError(t, move.wait(t))
			})
		})
	}
}

func TestReadOnlyTransactionWithAdvisoryLockSurvivesMove(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		reader := s.beginWith(s.nodes[0], kv.Options{FixesSnapshot: true})
		reader.read(0, kv.Snapshot)
		reader.takePinnedLock(encodeKey(ledgerIndex, 2))
		require.NoError(t, reader.confirm())
		require.NoError(t, s.begin(s.nodes[0]).put(0, 1).put(1, 1).commit())
		s.move(encodeRoute(1), s.nodes[0])
		require.Zero(t, reader.read(1, kv.Snapshot))
		require.NoError(t, reader.confirm())
		s.nodes[2].Process.Kill(false)
		s.waitForOwner(2, s.nodes[2])
		require.NoError(t, reader.RollbackTo(s.ctx, reader.CreateSavepoint())) // it drops the lost participants that only read
		requireRetryable(t, kv.Move, reader.commit())
	})
}
