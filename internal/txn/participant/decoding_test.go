package participant

import (
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/engine/nodestate"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/txn/wire"
)

func encodeInsert(id int64, valueBytes int) []byte {
	return nodestate.AppendWrite(nil, &nodestate.Write{Key: keys.AppendInteger(slices.Clone(testKey), id), Value: make([]byte, valueBytes), Columns: row.AllColumns})
}

// runDecodedWrite runs a request that carries a buffered write of a small row, and has another of valueBytes. It returns a pointer into the payload.
func runDecodedWrite(t *testing.T, txn *testTxn, valueBytes int) weak.Pointer[byte] {
	txn.position += 2
	buffered := &wire.Operation{Kind: wire.Operation_WRITE, Position: txn.position - 1, Writes: encodeInsert(int64(txn.position-1), 10)}
	payload, err := (&wire.Operation{
		Kind: wire.Operation_WRITE, Coordinator: 2, Start: 1, Position: txn.position, Writes: encodeInsert(int64(txn.position), valueBytes),
		Preceding: []*wire.Operation{buffered}, BufferedSince: txn.engine.Clock.Now(),
	}).MarshalVT()
	require.NoError(t, err)
	decoded, err := decodeRequest(payload, txn.engine.Node)
	require.NoError(t, err)
	pointer, result := weak.Make(&decoded.Writes[0]), &wire.Result{}
	txn.engine.mu.LockCentral()
	defer txn.engine.mu.Unlock()
	require.True(t, txn.stepPreceding(&decoded.request, result).isZero())
	require.Equal(t, wire.Result_OK, result.Status)
	return pointer
}

func TestWriteDoesNotRetainRolledBackPartOfRequest(t *testing.T) {
	for name, testCase := range map[string]struct{ earlierBytes, rolledBackBytes int }{
		"large request":     {0, 100_000},
		"large transaction": {memoryUnitBytes, 2000},
	} {
		txn := beginTestTxn(newTestEngine(t))
		require.Equal(t, wire.Result_OK, txn.writeRow(t, testKey, make([]byte, testCase.earlierBytes)).Status)
		payload := runDecodedWrite(t, txn, testCase.rolledBackBytes)
		// A restart keeps the lock, and thus the key, of the write that it undoes.
		require.Equal(t, wire.Result_OK, txn.sendOperation(t, &wire.Operation{Kind: wire.Operation_ROLLBACK_TO, Before: txn.position, DiscardsReads: true}).Status)
		require.Len(t, txn.undo, 2, name)
		runtime.GC()
		assert.True(t, payload.Value() == nil, "%s: the payload is reachable", name)
		txn.End()
	}
}

// The coordinator allocates a small local write in a chunk that also holds later ones, which it can roll back.
func TestSmallValueOfLargeTransactionDoesNotRetainItsChunk(t *testing.T) {
	txn := beginTestTxn(newTestEngine(t))
	require.Equal(t, wire.Result_OK, txn.writeRow(t, testKey, make([]byte, memoryUnitBytes)).Status)
	operation := &wire.Operation{Kind: wire.Operation_WRITE, Writes: append(make([]byte, 0, 2048), encodeInsert(1, 220)...)}
	chunk := weak.Make(&operation.Writes[0])
	require.Equal(t, wire.Result_OK, txn.sendOperation(t, operation).Status)
	operation.Writes = nil
	runtime.GC()
	assert.True(t, chunk.Value() == nil, "the chunk is reachable")
	txn.End()
}

func TestSmallRequestAndDominantValueAreNotCopied(t *testing.T) {
	for _, valueBytes := range []int{500, 100_000} {
		txn := beginTestTxn(newTestEngine(t))
		payload := runDecodedWrite(t, txn, valueBytes)
		runtime.GC()
		assert.True(t, payload.Value() != nil, "the value of %d bytes was copied", valueBytes)
		txn.End()
	}
}

func TestCatalogObjectDoesNotRetainItsRequest(t *testing.T) {
	payload, err := (&wire.Operation{
		Kind: wire.Operation_CHANGE_CATALOG, Coordinator: 2, Start: 1, Writes: encodeInsert(1, 10_000),
		CatalogChanges: []*wire.CatalogChange{{Entry: 1, Data: []byte("object")}},
	}).MarshalVT()
	require.NoError(t, err)
	decoded, err := decodeRequest(payload, 1)
	require.NoError(t, err)
	pointer, data := weak.Make(&decoded.Writes[0]), decoded.CatalogChanges[0].Data
	runtime.GC()
	assert.True(t, pointer.Value() == nil, "the payload is reachable")
	assert.Equal(t, "object", string(data))
}
