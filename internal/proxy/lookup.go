package proxy

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/protocol"
)

const (
	// lookupTimeout bounds the wait for an outcome, after which the client gets 40003.
	lookupTimeout = 30 * time.Second
	// gatherDelay lets the requests that lost their link together share one lookup.
	gatherDelay      = 2 * time.Millisecond
	lookupRetryDelay = 20 * time.Millisecond
	// lookupHedgeDelay is how long the controller has to respond for a recovered node, before a compute node is asked too.
	lookupHedgeDelay = 500 * time.Millisecond
	// liveLookupAttempts bounds how often a live node is asked about an outcome that it does not know.
	liveLookupAttempts = 20
)

// lookupQueue gathers the lookups of one link.
type lookupQueue struct {
	mu      sync.Mutex
	waiting []*lookup
}

type lookup struct {
	requestID []byte
	firstSlot uint64
	// outcome is nil if it is unknown. It is final once done is closed.
	outcome *cluster.LookupResponse_Outcome
	done    chan struct{}
	// uncommitted may end before that, once the sealed log shows that the request has not committed.
	uncommitted     context.Context
	markUncommitted context.CancelFunc
}

// startLookup finds out whether the last request of a transaction on the closed link l has committed
// (I11). No slot from firstSlot on was known to be durable when the request was sent.
func (r *router) startLookup(l *link, transaction, firstSlot uint64) *lookup {
	own := &lookup{requestID: protocol.AppendRequestID(nil, l.id, transaction), firstSlot: firstSlot, done: make(chan struct{})}
	own.uncommitted, own.markUncommitted = context.WithCancel(context.Background())
	queue := &l.lookups
	queue.mu.Lock()
	queue.waiting = append(queue.waiting, own)
	isLeader := len(queue.waiting) == 1
	queue.mu.Unlock()
	if isLeader {
		time.Sleep(gatherDelay)
		queue.mu.Lock()
		lookups := queue.waiting
		queue.waiting = nil
		queue.mu.Unlock()
		slices.SortFunc(lookups, func(a, b *lookup) int { return cmp.Compare(a.firstSlot, b.firstSlot) })
		go r.resolveLookups(l, lookups, time.Now().Add(lookupTimeout))
	}
	return own
}

// resolveLookups finishes lookups, which ascend by firstSlot.
func (r *router) resolveLookups(l *link, lookups []*lookup, deadline time.Time) {
	ctx, cancel := context.WithDeadline(r.ctx, deadline)
	defer cancel()
	startSealedLookup := sync.OnceFunc(func() { go r.resolveUncommitted(ctx, l, lookups) })
	for unknownCount := 0; len(lookups) > 0 && ctx.Err() == nil; ctxtime.Sleep(ctx, lookupRetryDelay) {
		isFenced := r.cluster.GetView().IsFenced(l.peer.Node)
		if r.cluster.GetView().GetNode(l.peer.Node).IsRecovering() {
			startSealedLookup()
		}
		outcomes, err := r.requestOutcomes(ctx, l, lookups, isFenced)
		if err != nil {
			continue
		}
		var unknown []*lookup
		for index, outcome := range outcomes {
			if outcome.GetStatus() == cluster.LookupResponse_UNKNOWN {
				unknown = append(unknown, lookups[index])
			} else {
				lookups[index].outcome = outcome
				close(lookups[index].done)
			}
		}
		lookups = unknown
		if len(lookups) == 0 {
			return
		}
		// One old request, whose slots are truncated, must not make the outcomes of the others unknown.
		if oldest, newest := lookups[0].firstSlot, lookups[len(lookups)-1].firstSlot; oldest != newest {
			split := slices.IndexFunc(lookups, func(entry *lookup) bool { return entry.firstSlot > oldest+(newest-oldest)/2 })
			go r.resolveLookups(l, lookups[split:], deadline)
			lookups = lookups[:split]
		} else {
			unknownCount++
			if isFenced || unknownCount >= liveLookupAttempts {
				break
			}
		}
	}
	for _, entry := range lookups {
		r.logger.Warn("outcome of a request is unknown", "node", l.peer.Node, "first_slot", entry.firstSlot)
		close(entry.done)
	}
}

// resolveUncommitted marks the lookups whose requests the sealed log shows not to have committed, so that they need not wait
// for the recovery (I12). A commit is reported only after that (I10). resolveLookups covers any failure.
func (r *router) resolveUncommitted(ctx context.Context, l *link, lookups []*lookup) {
	response := &cluster.LookupResponse{}
	if r.cluster.CallController(ctx, cluster.MethodLookupSealed, newLookupRequest(l, lookups), response) != nil || len(response.Outcomes) != len(lookups) {
		return
	}
	for index, outcome := range response.Outcomes {
		if outcome.GetStatus() == cluster.LookupResponse_NOT_COMMITTED {
			lookups[index].markUncommitted()
		}
	}
}

func newLookupRequest(l *link, lookups []*lookup) *cluster.LookupRequest {
	request := &cluster.LookupRequest{Node: l.peer.Node, FirstSlot: lookups[0].firstSlot}
	for _, entry := range lookups {
		request.RequestIds = append(request.RequestIds, entry.requestID)
	}
	return request
}

func (r *router) requestOutcomes(ctx context.Context, l *link, lookups []*lookup, isFenced bool) ([]*cluster.LookupResponse_Outcome, error) {
	request, response := newLookupRequest(l, lookups), &cluster.LookupResponse{}
	var err error
	if isFenced {
		response, err = r.lookUpFenced(ctx, request)
	} else {
		err = r.pool.Call(ctx, l.peer, protocol.MethodFence, &protocol.LinkID{Id: l.id}, nil)
		if err == nil {
			err = r.pool.Call(ctx, l.peer, cluster.MethodLookup, request, response)
		}
	}
	if err == nil && len(response.Outcomes) != len(lookups) {
		err = fmt.Errorf("lookup of %d requests returned %d outcomes", len(lookups), len(response.Outcomes))
	}
	return response.GetOutcomes(), err
}

// lookUpFenced asks the controller, where the lookups of all proxies share their reads. If that is slow, it asks a compute node too.
func (r *router) lookUpFenced(ctx context.Context, request *cluster.LookupRequest) (*cluster.LookupResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hedged := make(chan *cluster.LookupResponse, 1)
	go func() {
		for r.cluster.GetView().GetNode(request.Node).IsRecovering() && ctx.Err() == nil {
			ctxtime.Sleep(ctx, tickInterval)
		}
		response := &cluster.LookupResponse{}
		if ctxtime.Sleep(ctx, lookupHedgeDelay) && r.callAnyNode(ctx, nil, cluster.MethodLookup, request, response) == nil {
			hedged <- response
			cancel()
		}
	}()
	response := &cluster.LookupResponse{}
	err := r.cluster.CallController(ctx, cluster.MethodLookup, request, response)
	if len(hedged) > 0 {
		return <-hedged, nil
	}
	return response, err
}
