package kv

import (
	"context"
	"errors"
)

// ErrTenureEnded is returned by a Procedure that finds its node without the tenure in which it was called.
var ErrTenureEnded = errors.New("the node no longer owns the key of the call")

// Tenures lets the owner of a key respond to calls from its memory, without a freshness proof. A tenure lies within one ownership
// of the key. No transaction that commits receives a result of one tenure after the next has begun, or one from a memory snapshot
// that lacks an earlier result. spec/sequence.pml and spec/sequence_revert.pml are the models.
type Tenures interface {
	// GetTenure identifies this node's tenure of key, or returns 0. A tenure begins only while every live node responds.
	GetTenure(key []byte) uint64
	// MaintainTenure makes this node begin a tenure soon after each acquisition of key, and not with the first CallInTenure.
	MaintainTenure(key []byte)
	// CallInTenure runs the Procedure of the index of key, at least once, on the node that has the tenure of key. The procedure
	// checks GetTenure where it takes effect. sentAt is a timestamp of this node from before the call.
	CallInTenure(ctx context.Context, key []byte, arguments []int64) (results []int64, sentAt uint64, err error)
	// IsTenureShared reports whether another node has called in this tenure. The owner must then use CallInTenure too.
	IsTenureShared() bool
	// PrepareSnapshotFence returns a function that waits for a log write, after which no memory snapshot of this node from before
	// the call can commit.
	PrepareSnapshotFence() (wait func() error)
}

// TenureUser is the part of Txn that concerns Tenures.
type TenureUser interface {
	// RequireLogWrite makes Commit wait for a log write even without writes, so that neither a sealed coordinator commits, nor both
	// a coordinator and its memory snapshot.
	RequireLogWrite()
	// GetContentionHorizon returns 0 unless the transaction is one request that holds a contended lock, and has used only this node.
	// It then returns a timestamp that follows the request's arrival, and the last statement of every earlier holder of its locks
	// that another node has coordinated.
	GetContentionHorizon() uint64
	// GetLockRequestCount returns a number that grows with each read that locks rows, with each advisory lock, and with each
	// write that may follow a concurrent holder of its key.
	GetLockRequestCount() int
	// AcquireBufferedLocks runs the operations of Hints.Speculate whose locks can have an earlier holder that leaves no trace. What the
	// caller takes next, such as a sequence value, then follows those holders.
	AcquireBufferedLocks(ctx context.Context) error
}
