package sim

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/keys"
)

// startWriters repeats each of scripts until the returned function is called.
func (s *sqlScenario) startWriters(scripts ...string) (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	var writers sync.WaitGroup
	for index, script := range scripts {
		client := newSQLClient(s.t, s.Cluster, rand.New(rand.NewPCG(4, uint64(index))))
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = client.runScript(script) // a move can abort it
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
	}
}

// startTransfers keeps changing the counters, whose sum stays 0.
func (s *sqlScenario) startTransfers() (stop func()) {
	const transfer = "UPDATE counters SET total = total + 1 WHERE id = %d; UPDATE counters SET total = total - 1 WHERE id = %d"
	return s.startWriters(fmt.Sprintf(transfer, 0, 1), fmt.Sprintf(transfer, 0, 2))
}

func TestReadOnlyTransactionHasNoConflict(t *testing.T) {
	markParallel(t)
	for name, event := range map[string]func(*sqlScenario){
		"writes on a node that is contacted later": func(*sqlScenario) { time.Sleep(100 * time.Millisecond) },
		"checkpoints": func(*sqlScenario) { time.Sleep(8 * time.Second) },
		"moves": func(s *sqlScenario) {
			s.move(keys.AppendInteger(s.group, 0), s.nodes[2])
			s.move(keys.AppendInteger(s.group, 2), s.nodes[1])
			time.Sleep(3 * time.Second)
		},
		"a node that was read leaves": func(s *sqlScenario) {
			s.nodes[1].Leave()
			WaitUntil(s.t, "the node is replaced", func() bool { return s.nodes[1].Process.IsDead() && len(s.ListNodes()) == len(s.nodes) })
			time.Sleep(convergenceDelay)
			s.move(keys.AppendInteger(s.group, 2), s.ListNodes()[2])
			time.Sleep(3 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				defer s.startTransfers()()
				time.Sleep(convergenceDelay)
				readTotal := func(id int64) int64 {
					result, err := s.client.query("SELECT total FROM counters WHERE id = $1", id)
					require.NoError(t, err)
					return parseInteger(result.Rows[0][0])
				}
				s.client.mustRunScript("BEGIN READ ONLY")
				first, second := readTotal(0), readTotal(1)
				event(s)
				require.Positive(t, first)
				require.Equal(t, []int64{-first - second, second, first}, []int64{readTotal(2), readTotal(1), readTotal(0)})
				_, err := s.client.runScript("COMMIT")
				require.NoError(t, err)
			})
		})
	}
}

func TestStreamedStatementHasNoConflict(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		defer s.startTransfers()()
		// The first branch fills several replies before the others reach their nodes.
		const query = `SELECT total, repeat('x', 100000) FROM counters, generate_series(1, 100) WHERE id = 0
			UNION ALL SELECT 100 * total, '' FROM counters WHERE id = 1 UNION ALL SELECT 100 * total, '' FROM counters WHERE id = 2`
		for range 5 {
			var output bytes.Buffer
			_, err := s.client.conn.CopyTo(s.ctx, &output, "COPY ("+query+") TO STDOUT")
			require.NoError(t, err)
			var sum int64
			for line := range bytes.Lines(output.Bytes()) {
				sum += parseInteger(line[:bytes.IndexByte(line, '\t')])
			}
			require.Zero(t, sum)
		}
	})
}

func TestFixedSnapshotIsFresh(t *testing.T) {
	for name, isReachable := range map[string]bool{"node responds": true, "node misses the round": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				s.nodes[0].Process.SetCut(s.nodes[1].Process, !isReachable)
				for _, controller := range s.ListControllers() {
					controller.Pause(false) // its heartbeats would spread the clock
				}
				s.nodes[1].Process.JumpClock(time.Minute)
				require.NoError(t, s.begin(s.nodes[1]).put(1, 7).commit())
				txn, err := s.nodes[0].Engine.Begin(s.ctx, kv.Options{FixesSnapshot: true})
				require.NoError(t, err)
				defer txn.Rollback()
				s.nodes[0].Process.SetCut(s.nodes[1].Process, false)
				require.EqualValues(t, 7, (&scriptedTxn{txn, t, s.ctx}).read(1, kv.Snapshot))
			})
		})
	}
}

// At 100 bytes each, the reads would exceed the limit of a transaction on the scenario's nodes.
func TestReadsDoNotExceedTransactionLimit(t *testing.T) {
	markParallel(t)
	for name, distinctBatchCount := range map[string]int64{"repeated keys": 1, "distinct keys": 300} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				batch := make([][]byte, 1000)
				readAndCommitAfterWrite := func(writtenID int64) error {
					reader := s.begin(s.nodes[0])
					for round := range int64(300) {
						for index := range batch {
							batch[index] = encodeKey(ledgerIndex, 0, round%distinctBatchCount, 2*int64(index))
						}
						_, err := reader.GetBatch(s.ctx, batch, kv.ReadOptions{})
						require.NoError(t, err)
					}
					s.runAtOwner(0, func(txn kv.Txn) error {
						return putAmount(s.ctx, txn, encodeKey(ledgerIndex, 0, distinctBatchCount-1, writtenID), 1)
					})
					return reader.put(0, 1).commit()
				}
				requireRetryable(t, kv.Conflict, readAndCommitAfterWrite(500))
				if distinctBatchCount == 1 {
					require.NoError(t, readAndCommitAfterWrite(501), "a key that was not read is no conflict")
				}
			})
		})
	}
}
