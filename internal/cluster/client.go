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

	"spate/internal/objstore"
	"spate/internal/rpc"
)

const (
	// controllerTimeout is how long the controller may leave every call without a response before the client looks
	// in storage for a successor, which it then does every getSearchInterval.
	controllerTimeout = 2 * WatchInterval
	refreshInterval   = 100 * time.Millisecond
	// maxRefreshInterval bounds how long a client follows a deposed controller that still responds.
	maxRefreshInterval = 10 * time.Second
	retryDelay         = 20 * time.Millisecond
	// A connection on which the controller has sent nothing for redialTickCount times refreshInterval is replaced. After
	// a cut, it would wait for TCP's backoff, which is as long as the cut.
	redialTickCount = 8
	// A connection is not replaced within minRedialInterval of the last, since the handshakes of all nodes would keep a busy controller unresponsive.
	minRedialInterval = 5 * time.Second
)

var (
	errNoController = errors.New("no controller has started")
	errTermChanged  = errors.New("another controller took over")
)

// routing is what a Client knows at one moment. It is immutable.
type routing struct {
	view    *View
	hints   hintList
	changed chan struct{}
	// term ends when a view with another term is published.
	term    context.Context
	endTerm context.CancelFunc
}

// Client follows the cluster state and calls the active controller.
type Client struct {
	store objstore.Store
	pool  *rpc.Pool

	mu      sync.Mutex // serializes writers of current
	current atomic.Pointer[routing]
	// identity is the first one that the client read.
	identity atomic.Pointer[Identity]

	stateRead *SharedRead
	// isFollowingTerm is set during the read that ObserveTerm has started.
	isFollowingTerm atomic.Bool

	// The times of the last read from storage, the last reply of a controller and the last redial, as durations since created.
	created                         time.Time
	readAt, respondedAt, redialedAt atomic.Int64
}

// NewClient returns a client whose view is version 0, with one unowned range, until Run or Refresh
// loads the state. pool may be nil if neither Run nor CallController is used.
func NewClient(store objstore.Store, pool *rpc.Pool) *Client {
	c := &Client{store: objstore.NewReliable(store), pool: pool, stateRead: NewSharedRead(), created: time.Now()}
	c.readAt.Store(-int64(maxRefreshInterval))
	c.redialedAt.Store(-int64(minRedialInterval))
	initial := &routing{view: newEmptyView(), changed: make(chan struct{})}
	initial.term, initial.endTerm = context.WithCancel(context.Background())
	c.current.Store(initial)
	return c
}

// GetView returns the newest version that the client knows.
func (c *Client) GetView() *View { return c.current.Load().view }

// Changed returns a channel that is closed at the next new view or hint. Call it before GetView or Locate.
func (c *Client) Changed() <-chan struct{} { return c.current.Load().changed }

// GetControllerResponseGap returns the time since a controller last responded, or since NewClient.
func (c *Client) GetControllerResponseGap() time.Duration { return c.getAge(&c.respondedAt) }

func (c *Client) getAge(event *atomic.Int64) time.Duration {
	return time.Since(c.created) - time.Duration(event.Load())
}

func (c *Client) recordTime(event *atomic.Int64) { event.Store(int64(time.Since(c.created))) }

// Locate returns the newest known assignment of route, from the view or a hint. It is never nil.
func (c *Client) Locate(route []byte) *Range {
	current := c.current.Load()
	result := current.view.FindRange(route)
	if index := current.hints.search(route); index < len(current.hints) {
		if candidate := &current.hints[index]; candidate.assignment.Epoch > result.Epoch && candidate.Contains(route) {
			return candidate.assignment
		}
	}
	return result
}

// UpdateRouteCache records assignments that the view may not show yet. They must not be modified afterwards.
func (c *Client) UpdateRouteCache(ranges ...*Range) {
	if len(ranges) == 1 && ranges[0] != nil {
		known := c.Locate(ranges[0].Start)
		if known.Epoch == ranges[0].Epoch && bytes.Equal(known.End, ranges[0].End) {
			return // every request that is redirected repeats the hint
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	next := *c.current.Load()
	next.hints = slices.Clone(next.hints)
	isChanged := false
	for _, received := range ranges {
		if received != nil && !received.Span().IsEmpty() && !next.view.isCurrent(received.Span(), received.Epoch) {
			var isNew bool
			next.hints, isNew = next.hints.insert(received)
			isChanged = isChanged || isNew
		}
	}
	if isChanged {
		c.replaceRouting(&next)
	}
}

// replaceRouting requires c.mu.
func (c *Client) replaceRouting(next *routing) {
	next.changed = make(chan struct{})
	close(c.current.Swap(next).changed)
}

func (c *Client) publishView(view *View) {
	c.mu.Lock()
	defer c.mu.Unlock()
	next := *c.current.Load()
	if view.Version <= next.view.Version {
		return
	}
	if view.Term != next.view.Term {
		defer next.endTerm()
		next.term, next.endTerm = context.WithCancel(context.Background())
	}
	next.view = view
	next.hints = slices.DeleteFunc(slices.Clone(next.hints), func(h hint) bool { return view.isCurrent(h.Span, h.assignment.Epoch) })
	c.replaceRouting(&next)
	c.disconnectFenced()
}

func (c *Client) disconnectFenced() {
	if view := c.GetView(); c.pool != nil {
		c.pool.Disconnect(func(peer rpc.Peer) bool { return view.IsFenced(peer.Node) })
	}
}

// Refresh returns a view that reflects every update completed before the call. Concurrent calls share
// reads from storage.
func (c *Client) Refresh(ctx context.Context) (*View, error) {
	err := c.stateRead.Run(ctx, func() error {
		c.recordTime(&c.readAt)
		stored, err := c.readOwnState(ctx)
		if err == nil {
			c.publishView(stored.view)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return c.GetView(), nil
}

// refreshInBackground starts a Refresh unless one is running or began less than interval ago. It does
// not wait, so a slow store never delays a call to a working controller.
func (c *Client) refreshInBackground(ctx context.Context, interval time.Duration) {
	if !c.stateRead.isRunning() && c.getAge(&c.readAt) >= interval {
		c.recordTime(&c.readAt)
		go func() { _, _ = c.Refresh(ctx) }() // a later call repeats a failed read
	}
}

// getSearchInterval returns the time between two reads in search of a controller. Every process searches at once, so
// it grows with the cluster.
func (c *Client) getSearchInterval() time.Duration {
	const nodesPerInterval, maxIntervalCount = 16, 6
	return refreshInterval * time.Duration(min(1+len(c.GetView().Nodes)/nodesPerInterval, maxIntervalCount))
}

// Run keeps the view current until ctx ends, and closes the pool's connections to fenced nodes.
func (c *Client) Run(ctx context.Context) {
	for ctx.Err() == nil {
		c.refreshInBackground(ctx, maxRefreshInterval)
		c.disconnectFenced() // a caller with an older view may have reconnected
		if err := c.watchOnce(ctx); err != nil {
			c.waitBeforeRetry(ctx)
		}
	}
}

func (c *Client) watchOnce(ctx context.Context) error {
	response := &WatchResponse{}
	if err := c.callOnce(ctx, MethodWatch, &WatchRequest{Version: c.GetView().Version}, response); err != nil {
		return err
	}
	return c.applyWatchResponse(response)
}

func (c *Client) applyWatchResponse(response *WatchResponse) error {
	if response.State != nil {
		c.publishView(&View{State: response.State})
	}
	view, err := c.GetView().applyDeltas(response.Deltas)
	if err == nil {
		c.publishView(view)
	}
	return err
}

func (c *Client) waitBeforeRetry(ctx context.Context) {
	term := c.current.Load().term
	c.refreshInBackground(ctx, c.getSearchInterval())
	select {
	case <-time.After(retryDelay):
	case <-term.Done():
	case <-ctx.Done():
	}
}

// CallController sends an idempotent request to the active controller, and repeats it until a controller
// responds or ctx ends. An rpc.RemoteError is a response. It works without Run.
func (c *Client) CallController(ctx context.Context, method rpc.Method, request, response rpc.Message) error {
	for {
		err := c.callOnce(ctx, method, request, response)
		if _, isRemote := errors.AsType[rpc.RemoteError](err); err == nil || isRemote {
			return err
		}
		if ctx.Err() != nil {
			return fmt.Errorf("call the controller: %w (last attempt: %w)", context.Cause(ctx), err)
		}
		c.waitBeforeRetry(ctx)
	}
}

// callOnce calls the controller of the current term, and gives up when the term changes.
func (c *Client) callOnce(ctx context.Context, method rpc.Method, request, response rpc.Message) error {
	current := c.current.Load()
	if current.view.ControllerAddress == "" {
		return errNoController
	}
	callCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	result := make(chan error, 1)
	go func() {
		result <- c.pool.Call(callCtx, current.view.GetControllerPeer(), method, request, response)
	}()
	ticker := time.NewTicker(refreshInterval)
	defer ticker.Stop()
	tickCount := 0
	for termEnded := current.term.Done(); ; {
		select {
		case err := <-result:
			if err == nil {
				c.recordTime(&c.respondedAt)
			}
			return err
		case <-termEnded:
			termEnded = nil
			cancel(errTermChanged)
		case <-ticker.C:
			if c.GetControllerResponseGap() >= controllerTimeout {
				c.refreshInBackground(ctx, c.getSearchInterval()-refreshInterval/2)
			}
			tickCount++
			conn := c.pool.FindConn(current.view.GetControllerPeer())
			if tickCount%redialTickCount == 0 && conn != nil && !conn.HasReceivedWithin(redialTickCount*refreshInterval) && c.getAge(&c.redialedAt) >= minRedialInterval {
				c.recordTime(&c.redialedAt)
				conn.Close()
			}
		}
	}
}
