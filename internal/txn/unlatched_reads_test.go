package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/wal"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/objstore/memstore"
)

var testKey = keys.AppendInteger(keys.AppendPrefix(nil, keys.FirstUserID, keys.FirstUserID), 1)

// newTestEngine returns an engine that owns every route. Its log never becomes durable.
func newTestEngine(t *testing.T) *Engine {
	const node = 1
	store, clock, routes := memstore.New(memstore.Options{}).NewClient(nil), hlc.NewClock(time.Now), keys.AllRoutes()
	e := NewEngine(t.Context(), Config{
		Node: node, Clock: clock, Log: wal.NewLog(store, node, clock, time.Second), Files: lsm.NewStore(store, node, 1<<20),
		MaxTransactionBytes: 1 << 20, MaxUnflushedBytes: 1 << 20,
	})
	_, err := e.Acquire([]*cluster.Handoff{{Range: &cluster.Range{Id: 1, Start: routes.Start, End: routes.End, Owner: node}}})
	require.NoError(t, err)
	return e
}

func beginTestTxn(t *testing.T, e *Engine) *Txn {
	txn, err := e.beginTransaction(t.Context(), kv.Options{}, false)
	require.NoError(t, err)
	return txn
}

// writeTestKey ends with an operation of lastKind, which is COMMIT or PREPARE.
func writeTestKey(t *testing.T, e *Engine, lastKind Operation_Kind) {
	txn := beginTestTxn(t, e)
	_, err := txn.runAt(t.Context(), e.Node, txn.newWriteRequest([]kv.Mutation{{Key: testKey, Value: []byte{}}}, []int{0}))
	require.NoError(t, err)
	_, err = txn.runAt(t.Context(), e.Node, txn.newRequest(lastKind))
	require.NoError(t, err)
}

// startContendedScan returns a scan that is about to read the partition.
func startContendedScan(t *testing.T, e *Engine, mode scanMode) *scanner {
	txn := beginTestTxn(t, e)
	p, op := &txn.local, txn.newRequest(Operation_SCAN)
	owned := p.findPartition(keys.GetRoute(testKey))
	p.acquireLatch(e.getShard(owned))
	p.shard.contention.Store(contentionMemory)
	p.startSnapshotRead(op, owned, row.AllColumns)
	s := &scanner{p: p, op: op, mode: mode}
	s.read.Columns = row.AllColumns
	s.openGap(keys.Span{Start: testKey, End: keys.Next(testKey)})
	return s
}

func TestScanWithoutLatchRestartsAfterChange(t *testing.T) {
	commitOther := func(t *testing.T, s *scanner) { writeTestKey(t, s.p.engine, Operation_COMMIT) }
	for name, test := range map[string]struct {
		mode        scanMode
		change      func(*testing.T, *scanner)
		mustRestart bool
	}{
		"no change":                   {claimingScan, func(*testing.T, *scanner) {}, false},
		"commit during claiming scan": {claimingScan, commitOther, true},
		"commit during snapshot scan": {snapshotScan, commitOther, false},
		"prepare during latest scan":  {latestScan, func(t *testing.T, s *scanner) { writeTestKey(t, s.p.engine, Operation_PREPARE) }, true},
		"abort of the reader":         {snapshotScan, func(_ *testing.T, s *scanner) { s.p.engine.runLocked(func() { s.p.end(errMoved) }) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := startContendedScan(t, newTestEngine(t), test.mode)
			require.True(t, s.gap.isOpen)
			test.change(t, s)
			s.closeGap()
			require.Equal(t, test.mustRestart, s.gap.isInvalid)
		})
	}
}

// Otherwise the outcome could be applied behind the scan, and leave no prepared writer for it to find.
func TestSnapshotScanKeepsLatchBesidePreparedWriter(t *testing.T) {
	e := newTestEngine(t)
	writeTestKey(t, e, Operation_PREPARE)
	require.False(t, startContendedScan(t, e, snapshotScan).gap.isOpen)
}
