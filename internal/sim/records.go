package sim

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/engine/nodestate"
	"spate/internal/engine/wal"
	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
)

// decodeRecords returns the records in the PUT of a slot, and none for any other request.
func decodeRecords(request memstore.Request) (records []*nodestate.Record) {
	if request.Operation != objstore.OpPut {
		return nil
	}
	entries, err := wal.DecodeRecords(request.Name, request.Data)
	for _, entry := range entries {
		record := &nodestate.Record{}
		records, err = append(records, record), errors.Join(err, record.UnmarshalVT(entry.Payload))
	}
	if err != nil {
		panic(err)
	}
	return records
}

func hasRequestID(record *nodestate.Record) bool { return len(record.RequestId) > 0 }

// WaitForCommitInFlight returns when process starts to write the commit of a client's request. No virtual
// time has passed since then, so the request has no reply yet.
func (c *Cluster) WaitForCommitInFlight(t *testing.T, process *Process) {
	started := make(chan struct{})
	notify := sync.OnceFunc(func() { close(started) })
	c.AddStoreHook(func(p *Process, request memstore.Request) error {
		if p == process && request.Phase == memstore.BeforeEffect && slices.ContainsFunc(decodeRecords(request), hasRequestID) {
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
