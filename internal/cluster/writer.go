package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/base/priority"
	"spate/internal/objstore"
	"spate/internal/rpc"
)

const (
	// A snapshot is written when the root exceeds minSnapshotTriggerBytes and 1/snapshotRatio of the
	// previous snapshot. That bounds both the size of an update and the write amplification.
	minSnapshotTriggerBytes = 16 << 10
	snapshotRatio           = 32
	snapshotTimeout         = 30 * time.Second
	// historyLength is the number of deltas kept for watchers.
	historyLength = 256
)

// ErrDeposed reports that another controller has updated the cluster state.
var ErrDeposed = errors.New("another controller has updated the cluster state")

// Writer updates the cluster state by compare-and-swap, and publishes each version through its Client.
type Writer struct {
	client *Client
	token  uint64
	stored storedState

	isSnapshotting  atomic.Bool
	snapshotVersion atomic.Uint64 // of the newest snapshot that this writer has stored
	snapshotBytes   atomic.Int64

	mu      sync.Mutex
	history []*Delta
	// committed is closed and replaced when history grows.
	committed chan struct{}
}

// NewWriter reads the state that the first Commit replaces. token must differ between writers.
func (c *Client) NewWriter(ctx context.Context, token uint64) (*Writer, *View, error) {
	stored, err := c.readOwnState(ctx)
	if err != nil {
		return nil, nil, err
	}
	c.publishView(stored.view)
	writer := &Writer{client: c, token: token, stored: stored, history: slices.Clone(stored.root.Deltas), committed: make(chan struct{})}
	return writer, stored.view, nil
}

// GetControllerID returns a value for State.ControllerId that no other writer and no compute node has.
func (w *Writer) GetControllerID() uint64 { return w.token | 1<<63 }

// Commit stores next, a modified Copy of the previous version, and takes ownership of it. Calls must not
// overlap. After an error the update may or may not be durable, and the writer must be discarded.
func (w *Writer) Commit(ctx context.Context, next *State) (*View, error) {
	previous := w.stored
	next.Version = previous.view.Version + 1
	delta := computeDelta(previous.view.State, next)
	// Applying the delta validates it before any reader can meet it.
	view, err := previous.view.applyDeltas([]*Delta{delta})
	if err != nil {
		return nil, err
	}
	root := &Root{
		SnapshotVersion: max(previous.root.SnapshotVersion, w.snapshotVersion.Load()), WriterToken: w.token,
		Identity: previous.root.Identity, ProtocolVersion: rpc.ProtocolVersion,
	}
	root.Deltas = slices.DeleteFunc(slices.Concat(previous.root.Deltas, []*Delta{delta}), func(delta *Delta) bool {
		return delta.Changes.Version <= root.SnapshotVersion
	})
	data := encodeObject(RootName, root)
	etag, err := w.swapRoot(ctx, data)
	if err != nil {
		return nil, fmt.Errorf("store cluster state version %d: %w", view.Version, err)
	}
	w.stored = storedState{root, etag, view}
	w.client.publishView(view)
	w.mu.Lock()
	w.history = append(w.history[max(0, len(w.history)-historyLength):], delta)
	close(w.committed)
	w.committed = make(chan struct{})
	w.mu.Unlock()
	if int64(len(data)) > max(minSnapshotTriggerBytes, w.snapshotBytes.Load()/snapshotRatio) && w.isSnapshotting.CompareAndSwap(false, true) {
		go w.writeSnapshot(ctx, view)
	}
	return view, nil
}

func (w *Writer) swapRoot(ctx context.Context, data []byte) (etag string, err error) {
	for {
		etag, err = w.client.store.Put(priority.WithReserve(ctx, priority.DeletionReserve), RootName, data, objstore.Condition{IfMatch: w.stored.etag, DiscardsReplaced: true})
		if !errors.Is(err, objstore.ErrPreconditionFailed) {
			return etag, err
		}
		current, etag, err := w.client.store.Get(ctx, RootName)
		switch {
		case err != nil:
			return "", err
		case bytes.Equal(current, data):
			return etag, nil
		case etag != w.stored.etag:
			return "", ErrDeposed
		}
	}
}

// writeSnapshot stores a durable version, so every writer of that name writes the same contents. After
// a failure, the next Commit tries again.
func (w *Writer) writeSnapshot(ctx context.Context, view *View) {
	defer w.isSnapshotting.Store(false)
	// The context of a Commit may end as soon as it returns.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), snapshotTimeout)
	defer cancel()
	name := getSnapshotName(view.Version)
	data := encodeObject(name, view.State)
	if _, err := w.client.store.Put(priority.WithReserve(ctx, priority.DeletionReserve), name, data, objstore.Condition{}); err == nil {
		w.snapshotBytes.Store(int64(len(data)))
		w.snapshotVersion.Store(view.Version)
	}
}

// ServeWatch is the handler of MethodWatch.
func (w *Writer) ServeWatch(ctx context.Context, request *WatchRequest) (*WatchResponse, error) {
	timeout := time.NewTimer(WatchInterval)
	defer timeout.Stop()
	for {
		w.mu.Lock()
		response, committed := w.getDeltas(request.Version), w.committed
		w.mu.Unlock()
		if response != nil {
			return response, nil
		}
		select {
		case <-committed:
		case <-timeout.C:
			return &WatchResponse{}, nil
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// getDeltas returns nil if the writer knows no version after the given one. It requires w.mu.
func (w *Writer) getDeltas(version uint64) *WatchResponse {
	first := w.history[0].Changes.Version
	switch {
	case version >= first+uint64(len(w.history))-1:
		return nil
	case version+1 < first:
		return &WatchResponse{State: w.client.GetView().State}
	default:
		return &WatchResponse{Deltas: slices.Clone(w.history[version+1-first:])}
	}
}
