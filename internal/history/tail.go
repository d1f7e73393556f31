package history

import (
	"context"
	"errors"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/wal"
	"spate/internal/rpc"
)

const (
	methodReadTail rpc.Method = 208 // TailRequest, Tail
	// tailTimeout is when a follower reads the log of an unresponsive node from storage instead.
	tailTimeout = time.Second
)

// RegisterLog lets followers advance and read the log of a compute node.
func RegisterLog(handlers *rpc.Handlers, log *wal.Log, clock *hlc.Clock) {
	rpc.Handle(handlers, methodReadTail, func(ctx context.Context, request *TailRequest) (*Tail, error) {
		clock.Observe(request.Timestamp)
		stamp, _ := log.StartProof()
		tail := &Tail{}
		err := log.Wait(ctx, wal.Barrier{Stamp: stamp})
		tail.Start, tail.Slots = log.ListUnarchivedSlots(request.FirstSlot)
		return tail, err
	})
}

// readLive makes node write a slot above timestamp, and reads up to that. If node does not respond, it reads what storage has.
func (r *logReader) readLive(ctx context.Context, pool *rpc.Pool, node *cluster.Node, timestamp hlc.Timestamp) error {
	callCtx, cancel := context.WithTimeout(ctx, tailTimeout)
	defer cancel()
	tail := &Tail{}
	if pool.Call(callCtx, node.GetPeer(), methodReadTail, &TailRequest{Timestamp: timestamp, FirstSlot: r.nextSlot}, tail) != nil {
		return r.readSlots(ctx, node)
	}
	options := wal.ReadOptions{MaxParallelSlots: maxParallelSlots, MaxReadAheadBytes: maxReadAheadBytes}
	err := wal.ReadWithTail(ctx, r.store, r.node, r.nextSlot, tail.Start, tail.Slots, options, r.visitSlot)
	if errors.Is(err, errReadEnded) {
		return nil
	}
	return err
}
