package participant

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/wal"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/objstore/memstore"
	"spate/internal/txn/catalog"
	"spate/internal/txn/host"
	"spate/internal/txn/wire"
)

var testKey = keys.AppendInteger(keys.AppendPrefix(nil, keys.FirstUserID, keys.FirstUserID), 1)

// newTestEngine returns an engine that owns every route. Its log never becomes durable.
func newTestEngine(t *testing.T) *Engine {
	const node = 1
	store, clock, routes := memstore.New(memstore.Options{}).NewClient(nil), hlc.NewClock(time.Now), keys.AllRoutes()
	e := NewEngine(host.NewHost(t.Context(), host.Config{
		Node: node, Clock: clock, Log: wal.NewLog(store, node, clock, time.Second), Files: lsm.NewStore(store, node, 1<<20),
		MaxTransactionBytes: 1 << 20, MaxUnflushedBytes: 1 << 20,
	}))
	_, err := e.Acquire([]*cluster.Handoff{{Range: &cluster.Range{Id: 1, Start: routes.Start, End: routes.End, Owner: node}}})
	require.NoError(t, err)
	return e
}

// testTxn is a coordinator that only sends operations to its local participant.
type testTxn struct {
	Local
	use      catalog.Use
	scratch  Scratch
	position uint32
}

func (*testTxn) RecordOutcome(bool)         {}
func (*testTxn) CompleteCommit(func(error)) {}

func beginTestTxn(e *Engine) *testTxn {
	txn := &testTxn{}
	txn.Start(e, txn, &txn.use, &kv.Options{}, &txn.scratch)
	return txn
}

func (x *testTxn) sendOperation(t *testing.T, op *wire.Operation) *wire.Result {
	result := &wire.Result{}
	op.Snapshot, op.Position = x.snapshot, x.position
	require.NoError(t, x.RunOperation(t.Context(), &wire.Request{Operation: op}, result, &x.scratch))
	return result
}

// writeRow runs in a statement of its own.
func (x *testTxn) writeRow(t *testing.T, key, value []byte) *wire.Result {
	x.position++
	writes := nodestate.AppendWrite(nil, &nodestate.Write{Key: key, Value: value, Columns: row.AllColumns})
	return x.sendOperation(t, &wire.Operation{Kind: wire.Operation_WRITE, Writes: writes})
}

// writeTestKey ends with an operation of lastKind, which is COMMIT or PREPARE.
func writeTestKey(t *testing.T, e *Engine, lastKind wire.Operation_Kind) {
	txn := beginTestTxn(e)
	require.Equal(t, wire.Result_OK, txn.writeRow(t, testKey, []byte{}).Status)
	require.Equal(t, wire.Result_OK, txn.sendOperation(t, &wire.Operation{Kind: lastKind}).Status)
}

// startContendedScan returns a scan that is about to read the partition.
func startContendedScan(e *Engine, mode scanMode) *scanner {
	txn := beginTestTxn(e)
	p, op := &txn.participant, &request{Request: wire.Request{Operation: &wire.Operation{Kind: wire.Operation_SCAN}}}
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
	commitOther := func(t *testing.T, s *scanner) { writeTestKey(t, s.p.engine, wire.Operation_COMMIT) }
	for name, test := range map[string]struct {
		mode        scanMode
		change      func(*testing.T, *scanner)
		mustRestart bool
	}{
		"no change":                   {claimingScan, func(*testing.T, *scanner) {}, false},
		"commit during claiming scan": {claimingScan, commitOther, true},
		"commit during snapshot scan": {snapshotScan, commitOther, false},
		"prepare during latest scan":  {latestScan, func(t *testing.T, s *scanner) { writeTestKey(t, s.p.engine, wire.Operation_PREPARE) }, true},
		"abort of the reader":         {snapshotScan, func(_ *testing.T, s *scanner) { s.p.engine.runLocked(func() { s.p.end(wire.ErrMoved) }) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := startContendedScan(newTestEngine(t), test.mode)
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
	writeTestKey(t, e, wire.Operation_PREPARE)
	require.False(t, startContendedScan(e, snapshotScan).gap.isOpen)
}
