package sim

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/engine/nodestate"
	"spate/internal/engine/wal"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// decodeRecords returns the records in the PUT of a slot, and none for a seal.
func decodeRecords(request memstore.Request) (records []*nodestate.Record) {
	ctx, store := context.Background(), memstore.New(memstore.Options{})
	node, index, _ := layout.Slot.ParseName(request.Name)
	_, _ = store.Put(ctx, request.Name, request.Data, objstore.Condition{})
	_ = wal.Read(ctx, store, node, index, index+1, func(slot *wal.Slot) error {
		for _, entry := range slot.Records {
			record := &nodestate.Record{}
			if err := record.UnmarshalVT(entry.Payload); err != nil {
				panic(err)
			}
			records = append(records, record)
		}
		return nil
	})
	return records
}

func hasRequestID(record *nodestate.Record) bool { return len(record.RequestId) > 0 }

// WaitForCommitInFlight returns when process starts to write the commit of a client's request. No virtual
// time has passed since then, so the request has no reply yet.
func (c *Cluster) WaitForCommitInFlight(t *testing.T, process *Process) {
	started := make(chan struct{})
	notify := sync.OnceFunc(func() { close(started) })
	c.AddStoreHook(func(p *Process, request memstore.Request) error {
		_, _, isSlot := layout.Slot.ParseName(request.Name)
		if p == process && isSlot && request.Operation == objstore.OpPut && request.Phase == memstore.BeforeEffect &&
			slices.ContainsFunc(decodeRecords(request), hasRequestID) {
			notify()
		}
		return nil
	})
	select {
	case <-started:
	case <-time.After(time.Minute):
		require.FailNow(t, "no commit within a minute", "process %s", process.Name)
	}
}
