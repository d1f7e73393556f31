package listappend

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/check"
)

const x, y = 1, 2

// newConcurrent returns a committed transaction that overlaps with all others from newConcurrent.
func newConcurrent(operations ...Operation) Transaction { return newCommitted(0, 10, operations...) }

func newCommitted(start, end int64, operations ...Operation) Transaction {
	return Transaction{Start: start, End: end, Outcome: check.Committed, Operations: operations}
}

func newFailed(outcome check.Outcome, operations ...Operation) Transaction {
	return Transaction{End: 1, Outcome: outcome, Operations: operations}
}

func TestAnomalies(t *testing.T) {
	tests := []struct {
		name     string
		expected check.Rule // empty for a valid history
		history  []Transaction
	}{
		{"concurrent read misses an append", "", []Transaction{newConcurrent(Append(x, 1)), newConcurrent(Read(x)), newConcurrent(Read(x, 1))}},
		{"unknown transaction commits late", "", []Transaction{newFailed(check.Unknown, Append(x, 1)), newCommitted(5, 6, Read(x)), newCommitted(7, 8, Read(x, 1))}},
		{"unknown transaction never commits", "", []Transaction{newFailed(check.Unknown, Append(x, 1), Read(y, 9)), newCommitted(5, 6, Read(x))}},
		{"own appends are read", "", []Transaction{newConcurrent(Read(x), Append(x, 1), Read(x, 1), Append(x, 2))}},

		{"aborted read", RuleAbortedRead, []Transaction{newFailed(check.Aborted, Append(x, 1)), newConcurrent(Read(x, 1))}},
		{"intermediate read", RuleIntermediateRead, []Transaction{newConcurrent(Append(x, 1), Append(x, 2)), newConcurrent(Read(x, 1))}},
		{"unwritten element", RuleUnwrittenElement, []Transaction{newConcurrent(Append(y, 1)), newConcurrent(Read(x, 1))}},
		{"duplicate append", RuleDuplicateAppend, []Transaction{newConcurrent(Append(x, 1)), newConcurrent(Read(x, 1, 1))}},
		{"lost append", RuleLostAppend, []Transaction{newCommitted(0, 1, Append(x, 1)), newCommitted(2, 3, Append(x, 2)), newCommitted(4, 5, Read(x, 2))}},
		{"incompatible order", RuleIncompatibleOrder, []Transaction{
			newConcurrent(Append(x, 1)), newConcurrent(Append(x, 2)), newConcurrent(Read(x, 1, 2)), newConcurrent(Read(x, 2, 1)),
		}},
		{"own append not read", RuleInternal, []Transaction{newConcurrent(Append(x, 1), Read(x))}},
		{"own later append read", RuleInternal, []Transaction{newConcurrent(Read(x, 1), Append(x, 1))}},
		{"non-repeatable read", RuleInternal, []Transaction{newConcurrent(Append(x, 1)), newConcurrent(Read(x), Read(x, 1))}},
		{"appends reordered", RuleInternal, []Transaction{newConcurrent(Append(x, 1), Append(x, 2)), newConcurrent(Read(x, 2, 1))}},
		{"write cycle", RuleDependencyCycle, []Transaction{
			newConcurrent(Append(x, 1), Append(y, 1)), newConcurrent(Append(x, 2), Append(y, 2)), newConcurrent(Read(x, 1, 2), Read(y, 2, 1)),
		}},
		{"circular information flow", RuleDependencyCycle, []Transaction{newConcurrent(Append(x, 1), Read(y, 1)), newConcurrent(Append(y, 1), Read(x, 1))}},
		{"fractured read", RuleDependencyCycle, []Transaction{newConcurrent(Append(x, 1), Append(y, 1)), newConcurrent(Read(x, 1), Read(y))}},
		{"lost update", RuleDependencyCycle, []Transaction{
			newConcurrent(Read(x), Append(x, 1)), newConcurrent(Read(x), Append(x, 2)), newConcurrent(Read(x, 1, 2)),
		}},
		{"write skew", RuleDependencyCycle, []Transaction{newConcurrent(Read(x), Append(y, 1)), newConcurrent(Read(y), Append(x, 1))}},
		{"long fork", RuleDependencyCycle, []Transaction{
			newConcurrent(Append(x, 1)), newConcurrent(Append(y, 1)), newConcurrent(Read(x, 1), Read(y)), newConcurrent(Read(x), Read(y, 1)),
		}},
		{"unknown transaction commits in part", RulePartialCommit, []Transaction{
			newFailed(check.Unknown, Append(x, 1), Append(y, 1)), newCommitted(2, 3, Read(x, 1)), newCommitted(4, 5, Read(y)),
		}},
		{"stale read", RuleStaleRead, []Transaction{newCommitted(0, 1, Append(x, 1)), newCommitted(2, 3, Read(x)), newCommitted(4, 5, Read(x, 1))}},
		{"stale read behind a slow acknowledgement", RuleStaleRead, []Transaction{
			newConcurrent(Append(x, 1)), newCommitted(0, 1, Append(x, 2)), newCommitted(2, 3, Read(x)), newCommitted(4, 5, Read(x, 1, 2)),
		}},
		{"read from the future", RuleFutureRead, []Transaction{newCommitted(0, 1, Read(x, 1)), newCommitted(2, 3, Append(x, 1))}},
		{"observed commit disappears", RulePartialCommit, []Transaction{
			newConcurrent(Append(x, 1)), newCommitted(2, 3, Read(x, 1)), newCommitted(4, 5, Read(x)),
		}},
		{"later append precedes an acknowledged one", RuleReorderedAppend, []Transaction{
			newCommitted(0, 1, Append(x, 1)), newCommitted(2, 3, Append(x, 2)), newCommitted(4, 5, Read(x, 2, 1)),
		}},
		{"causal reverse", RuleRealTimeCycle, []Transaction{
			newCommitted(1, 2, Append(x, 1)), newCommitted(3, 4, Append(y, 1)), newConcurrent(Read(x), Read(y, 1)),
		}},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			for _, level := range []Level{FreshReads, Strict} {
				report, err := Check(test.history, level)
				require.NoError(t, err)
				if test.expected == "" || test.expected == RuleRealTimeCycle && level != Strict {
					require.True(t, report.Passed(), report.String())
				} else {
					require.Contains(t, report.ViolatedRules(), test.expected, report.String())
				}
			}
		})
	}
}

// generateSerialHistory runs overlapping transactions in a serial order and shuffles the record.
func generateSerialHistory(random *rand.Rand, transactionCount int) []Transaction {
	lists := map[int64][]int64{}
	var history []Transaction
	var lastElement int64
	for now := range int64(transactionCount) {
		transaction := newCommitted(now-random.Int64N(8), now+random.Int64N(8))
		written := map[int64][]int64{}
		for range 1 + random.IntN(4) {
			key := now/200*8 + random.Int64N(8)
			if random.IntN(2) == 0 {
				transaction.Operations = append(transaction.Operations, Read(key, slices.Concat(lists[key], written[key])...))
				continue
			}
			lastElement++
			written[key] = append(written[key], lastElement)
			transaction.Operations = append(transaction.Operations, Append(key, lastElement))
		}
		switch random.IntN(20) {
		case 0:
			transaction.Outcome, written = check.Aborted, nil
		case 1:
			transaction.Outcome, written = check.Unknown, nil
		case 2:
			transaction.Outcome, transaction.End = check.Unknown, transaction.Start
		}
		for key, elements := range written {
			lists[key] = append(lists[key], elements...)
		}
		history = append(history, transaction)
	}
	random.Shuffle(len(history), func(i, j int) { history[i], history[j] = history[j], history[i] })
	return history
}

func TestSerialHistoriesPass(t *testing.T) {
	for seed := range uint64(20) {
		report, err := Check(generateSerialHistory(rand.New(rand.NewPCG(seed, 0)), 3000), Strict)
		require.NoError(t, err)
		require.True(t, report.Passed(), "seed=%d: %v", seed, report)
		require.Positive(t, report.Checked["appends_read"])
	}
}

func TestCycleNamesItsTransactionsAndEdges(t *testing.T) {
	report, err := Check([]Transaction{newCommitted(0, 1, Append(x, 1)), newCommitted(2, 3, Read(x)), newCommitted(4, 5, Read(x, 1))}, Strict)
	require.NoError(t, err)
	require.Equal(t, []string{"T0{committed 0..1 [append(1, 1)]} -real-time-> T1{committed 2..3 [read(1)=[]]} -rw(key=1)-> T0"},
		report.Violations[RuleRealTimeCycle].Examples)
}

func TestRepeatedElementIsAnError(t *testing.T) {
	_, err := Check([]Transaction{newConcurrent(Append(x, 1)), newConcurrent(Append(x, 1))}, Strict)
	require.ErrorContains(t, err, "invalid history")
}

func BenchmarkCheck(b *testing.B) {
	history := generateSerialHistory(rand.New(rand.NewPCG(1, 0)), 1_000_000)
	for b.Loop() {
		_, _ = Check(history, Strict)
	}
}
