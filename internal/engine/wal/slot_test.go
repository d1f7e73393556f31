package wal

import (
	"crypto/rand"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

func TestLargeSlotsAreCompressed(t *testing.T) {
	runLogTest(t, memstore.Options{}, func(t *testing.T, log *Log, store *memstore.Store, _ <-chan error) {
		incompressible := make([]byte, 10_000)
		_, _ = rand.Read(incompressible)
		expected := []string{"small", strings.Repeat("record", 100_000), string(incompressible)}
		for _, payload := range expected {
			require.NoError(t, log.Wait(t.Context(), Barrier{Stamp: log.Append(text(payload))}))
		}
		payloads, err := readPayloads(t, store, log.GetDurableSlot())
		require.NoError(t, err)
		require.Equal(t, expected, payloads)
		require.Less(t, log.store.GetCounters()[objstore.OpPut].Bytes, int64(objstore.QuorumSize*11_000))
	})
}

func TestInvalidCompressedSlotIsCorrupt(t *testing.T) {
	for _, payload := range [][]byte{{compressedBody}, {compressedBody, 100, 0xff}, {compressedBody, 1, 0, sealMarker}} {
		err := new(Slot).decodeBody("name", payload)
		require.ErrorIs(t, err, layout.ErrCorrupt)
	}
}
