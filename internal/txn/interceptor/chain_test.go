package interceptor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/tuning"
	"spate/internal/txn/host"
	"spate/internal/txn/wire"
)

const remoteNode = 2

var testKeys = [][]byte{keys.AppendInteger(keys.AppendPrefix(nil, keys.FirstUserID, keys.FirstUserID), 1)}

// testTransaction has a read copy of every row.
type testTransaction struct{ Transaction }

func (testTransaction) GetState() TransactionState { return TransactionState{IsActive: true} }

func (testTransaction) ReadCopies(uint64, host.NodeSet, *wire.Request, *wire.Result) bool {
	return true
}

func newTestChain(t *testing.T, switches ...tuning.Switch) *Chain {
	chain := &Chain{}
	chain.Initialize(&Shared{Host: host.NewHost(t.Context(), host.Config{Switches: tuning.NewSwitches(switches...)})}, testTransaction{})
	chain.AllowSpeculation(true)
	return chain
}

// readRow reports whether chain has saved the call.
func readRow(t *testing.T, chain *Chain, mode kv.ReadMode) bool {
	op := &wire.Request{Operation: &wire.Operation{Kind: wire.Operation_GET, Mode: uint32(mode), Keys: testKeys}}
	isIntercepted, err := chain.InterceptOperation(t.Context(), remoteNode, op, &wire.Result{})
	require.NoError(t, err)
	if !isIntercepted {
		chain.RecordReply(remoteNode, op, &wire.Result{Values: [][]byte{{}}})
	}
	return isIntercepted
}

func TestSwitchDisablesOnlyItsInterceptor(t *testing.T) {
	for _, disabled := range []tuning.Optimization{tuning.ReadCopies, tuning.LockedRowCache} {
		chain := newTestChain(t, tuning.Disable(disabled))
		require.Equal(t, disabled != tuning.ReadCopies, readRow(t, chain, kv.Snapshot))
		require.False(t, readRow(t, chain, kv.Exclusive))
		require.Equal(t, disabled != tuning.LockedRowCache, readRow(t, chain, kv.Exclusive))
		require.False(t, readRow(t, chain, kv.Snapshot), "a copy could hide a write under the lock")
	}
}

func TestUnlockAndWriteInvalidateLockedRow(t *testing.T) {
	chain := newTestChain(t)
	require.False(t, readRow(t, chain, kv.Exclusive))
	require.Equal(t, testKeys, chain.PrepareUnlock(testKeys))
	require.False(t, readRow(t, chain, kv.Exclusive))
	require.True(t, readRow(t, chain, kv.Exclusive))
	require.Empty(t, chain.PrepareUnlock(testKeys), "the owner does not know of the cached read")
	chain.RecordWrite(&nodestate.Write{Key: testKeys[0]})
	require.False(t, readRow(t, chain, kv.Exclusive))
}
