package sim

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// modelRun applies random operations of one transaction at a time to the cluster and to a map.
type modelRun struct {
	t      *testing.T
	random *rand.Rand
	txn    kv.Txn
	rows   map[string][]byte
	// savepoints holds the rows as they were at each open savepoint.
	savepoints []modelSavepoint
	keyCount   int64
	padding    []byte
}

type modelSavepoint struct {
	id   kv.Savepoint
	rows map[string][]byte
}

func (m *modelRun) pickKey() []byte { return encodeKey(accountIndex, m.random.Int64N(m.keyCount)) }

func (m *modelRun) pickReadOptions() (kv.ReadOptions, map[string][]byte) {
	options := kv.ReadOptions{Mode: []kv.ReadMode{kv.Snapshot, kv.Shared, kv.Unlocked}[m.random.IntN(3)]}
	if len(m.savepoints) == 0 || m.random.IntN(2) == 0 {
		return options, m.rows
	}
	savepoint := m.savepoints[m.random.IntN(len(m.savepoints))]
	options.Before = savepoint.id
	return options, savepoint.rows
}

func (m *modelRun) write() error {
	var mutations []kv.Mutation
	for range 1 + m.random.Int64N(m.keyCount/4) {
		mutation := kv.Mutation{Key: m.pickKey()}
		if m.random.IntN(4) > 0 {
			mutation.Value = row.AppendBytes(encodeAmount(m.random.Int64N(10)), paddingColumn, m.padding)
			mutation.MustNotExist = m.rows[string(mutation.Key)] == nil
			m.rows[string(mutation.Key)] = mutation.Value
		} else {
			delete(m.rows, string(mutation.Key))
		}
		mutations = append(mutations, mutation)
	}
	return m.txn.Write(m.t.Context(), mutations)
}

func (m *modelRun) insertDuplicate() error {
	if key := m.pickKey(); m.rows[string(key)] != nil {
		err := m.txn.Write(m.t.Context(), []kv.Mutation{{Key: key, Value: []byte{}, MustNotExist: true}})
		if isRetryable(err) {
			return err
		}
		require.Equal(m.t, &kv.KeyExistsError{Index: 0}, err)
	}
	return nil
}

func (m *modelRun) add() error {
	key, amount := m.pickKey(), m.random.Int64N(11)-5
	isApplied, err := addAmount(m.t.Context(), m.txn, key, amount)
	if err != nil {
		return err
	}
	old := m.rows[string(key)]
	require.Equal(m.t, old != nil && decodeAmount(old)+amount >= 0, isApplied)
	if isApplied {
		actual, err := m.txn.Get(m.t.Context(), key, kv.ReadOptions{})
		if err != nil {
			return err
		}
		require.Equal(m.t, decodeAmount(old)+amount, decodeAmount(actual))
		m.rows[string(key)] = actual
	}
	return nil
}

func (m *modelRun) get() error {
	options, rows := m.pickReadOptions()
	batch := [][]byte{m.pickKey(), m.pickKey(), m.pickKey(), m.pickKey()}
	values, err := m.txn.GetBatch(m.t.Context(), batch, options)
	if err != nil {
		return err
	}
	for index, key := range batch {
		require.Equal(m.t, rows[string(key)], values[index])
	}
	return nil
}

func (m *modelRun) scan() error {
	options, rows := m.pickReadOptions()
	request := kv.ScanRequest{ReadOptions: options, Span: keys.Span{Start: m.pickKey(), End: m.pickKey()}, Reverse: m.random.IntN(2) == 0, Limit: m.random.IntN(20)}
	if request.Span.IsEmpty() {
		request.Span = getIndexSpan(accountIndex)
	}
	if m.random.IntN(2) == 0 {
		request.Conditions = []row.Condition{{Operand: row.Field{Column: amountColumn, Integer: 4}, Accepted: row.Less}}
	}
	var expected []kv.Entry
	for key, value := range rows {
		if request.Span.Contains([]byte(key)) && row.Matches(value, request.Conditions) {
			expected = append(expected, kv.Entry{Key: []byte(key), Value: value})
		}
	}
	slices.SortFunc(expected, func(a, b kv.Entry) int { return bytes.Compare(a.Key, b.Key) })
	if request.Reverse {
		slices.Reverse(expected)
	}
	actual, err := scanAll(m.t.Context(), m.txn, request)
	if err != nil {
		return err
	}
	require.Equal(m.t, expected, actual)
	for request.CountOnly = true; !request.Span.IsEmpty(); {
		_, err = m.txn.Scan(m.t.Context(), &request, nil)
		if err != nil {
			return err
		}
	}
	require.EqualValues(m.t, len(expected), request.Count)
	return nil
}

func (m *modelRun) createSavepoint() error {
	m.savepoints = append(m.savepoints, modelSavepoint{m.txn.CreateSavepoint(), maps.Clone(m.rows)})
	return nil
}

func (m *modelRun) rollBack() error {
	if len(m.savepoints) > 0 {
		m.savepoints = m.savepoints[:1+m.random.IntN(len(m.savepoints))]
		last := m.savepoints[len(m.savepoints)-1]
		m.rows = maps.Clone(last.rows)
		return m.txn.RollbackTo(m.t.Context(), last.id)
	}
	return nil
}

func TestTransactionsMatchMap(t *testing.T) {
	markParallel(t)
	for name, size := range map[string]struct{ keyCount, paddingBytes, transactionCount int }{
		"in memory": {60, 0, 150},
		// With nodes of 64 MiB, these write sets go to files before and at commit.
		"in files": {1200, 6000, 12},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, Options{NodeCount: 3, MemoryBytes: 64 << 20}, func(t *testing.T, c *Cluster) {
				keyCount := int64(size.keyCount)
				c.Split(t, encodeRoute(keyCount/4), encodeRoute(keyCount/2), encodeRoute(keyCount/2+1))
				m := &modelRun{t: t, random: rand.New(rand.NewPCG(1, 2)), keyCount: keyCount, padding: make([]byte, size.paddingBytes)}
				committed, errRolledBack := map[string][]byte{}, errors.New("rolled back")
				operations := []func() error{m.write, m.write, m.write, m.insertDuplicate, m.add, m.add, m.get, m.scan, m.createSavepoint, m.rollBack}
				movedCount := 0
				for index := 0; index < size.transactionCount+movedCount; index++ {
					time.Sleep(10 * time.Millisecond) // until the previous outcome arrives, Unlocked reads skip its rows
					err := runOnce(t.Context(), c.PickNode().Engine, kv.Options{}, func(txn kv.Txn) error {
						m.txn, m.rows, m.savepoints = txn, maps.Clone(committed), nil
						for range m.random.IntN(40) {
							err := operations[m.random.IntN(len(operations))]()
							if retry, ok := errors.AsType[*kv.RetryError](err); ok && retry.Reason == kv.NewOwner {
								movedCount++
								require.LessOrEqual(t, movedCount, 3, "the controller rebalances the 3 new partitions")
								return err
							}
							require.NoError(t, err)
						}
						if m.random.IntN(5) == 0 {
							return errRolledBack
						}
						return nil
					})
					if err == nil {
						committed = m.rows
					} else if !isRetryable(err) {
						require.ErrorIs(t, err, errRolledBack)
					}
				}
				c.KillNodes()
				mustRun(t, c, func(txn kv.Txn) error {
					entries, err := scanAll(t.Context(), txn, kv.ScanRequest{Span: getIndexSpan(accountIndex)})
					if err == nil {
						actual := map[string][]byte{}
						for _, entry := range entries {
							actual[string(entry.Key)] = entry.Value
						}
						require.Equal(t, committed, actual)
					}
					return err
				})
			})
		})
	}
}
