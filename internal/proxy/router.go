package proxy

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/admission/credit"
	"spate/internal/base/ctxtime"
	"spate/internal/base/wakeup"
	"spate/internal/cluster"
	"spate/internal/kv/tuning"
	"spate/internal/objstore"
	"spate/internal/protocol"
	"spate/internal/rpc"
)

const redialDelay = 25 * time.Millisecond

// router keeps a link to every live node, and chooses the link of each transaction.
type router struct {
	ctx           context.Context
	address, zone string
	proxyID       uint64
	logger        *slog.Logger
	pool          *rpc.Pool
	cluster       *cluster.Client
	tasks         sync.WaitGroup
	senders       credit.Senders
	outages       outageSet
	refusals      refusalSet
	held          heldRequests
	// store and counters are the source of the usage in heartbeats.
	store    objstore.Store
	counters *Counters
	// serveLink runs for as long as each link.
	serveLink func(context.Context, *link)

	// nodes holds the live nodes in ascending order of ID. The slice is immutable.
	nodes atomic.Pointer[[]*node]
	// fencedNodes holds the former live nodes that the cluster state still has. The slice is immutable.
	fencedNodes atomic.Pointer[[]*node]
	// changed is closed and replaced when a request that found no link should look again.
	changed atomic.Pointer[chan struct{}]
	// heartbeatNeeded makes the next heartbeat leave early.
	heartbeatNeeded chan struct{}
	// hasSuspects is set if the last heartbeat reported a node.
	hasSuspects atomic.Bool
}

// node is a live compute node.
type node struct {
	peer rpc.Peer
	stop context.CancelFunc
	link atomic.Pointer[link]
	// earlierDurableSlot is the highest durable slot of the links that link has replaced.
	earlierDurableSlot atomic.Uint64
	// isSuspected is set while the node cannot be connected to, or does not respond.
	isSuspected atomic.Bool
	// isStalled is set from the first sign of a failure. New requests then stay at the proxy, which can still refuse them.
	// stallMu orders its changes with those of router.outages.
	isStalled atomic.Bool
	stallMu   sync.Mutex
	// wasDelayed is set if a ping has had no response for delayedTicks since the last heartbeat.
	wasDelayed atomic.Bool
}

// GetId implements cluster.Identified.
func (n *node) GetId() uint64 { return n.peer.Node } //nolint:revive // the name follows generated code

// getDurableSlot returns a count that includes the slot of every commit that the node has acknowledged through this proxy.
func (n *node) getDurableSlot() uint64 {
	if l := n.link.Load(); l != nil {
		return max(l.durableSlot.Load(), n.earlierDurableSlot.Load())
	}
	return 0
}

func newRouter(ctx context.Context, config Config) *router {
	handlers := &rpc.Handlers{}
	pool := rpc.NewPool(ctx, config.Network, handlers)
	r := &router{
		ctx: ctx, address: config.Listener.Addr().String(), zone: config.Zone, logger: config.Logger, pool: pool, store: config.Store, counters: config.Counters,
		cluster: cluster.NewClient(config.Store, pool), heartbeatNeeded: make(chan struct{}, 1), outages: outageSet{byNode: map[uint64]outage{}},
	}
	if config.Switches.IsEnabled(tuning.EarlyRefusal) {
		r.senders.GetShedding = r.getShedding
	}
	r.registerHandlers(handlers)
	r.nodes.Store(new([]*node))
	r.fencedNodes.Store(new([]*node))
	r.changed.Store(new(make(chan struct{})))
	return r
}

// run follows the cluster state until r.ctx ends.
func (r *router) run() {
	defer r.tasks.Wait()
	r.tasks.Go(func() { r.cluster.Run(r.ctx) })
	r.tasks.Go(func() { r.cluster.RunControllerSearch(r.ctx) })
	r.tasks.Go(r.sendHeartbeats)
	var previous *cluster.View
	for r.ctx.Err() == nil {
		changed := r.cluster.Changed()
		if view := r.cluster.GetView(); view != previous {
			previous = view
			r.updateNodes(view)
		}
		r.notifyChanged()
		r.rerouteHeldRequests()
		select {
		case <-changed:
		case <-r.ctx.Done():
		}
	}
}

// getChanged returns a channel that is closed at the next change of routes or links. Call it before findLink.
func (r *router) getChanged() <-chan struct{} { return *r.changed.Load() }

func (r *router) notifyChanged() { close(*r.changed.Swap(new(make(chan struct{})))) }

func (r *router) updateNodes(view *cluster.View) {
	previous := *r.nodes.Load()
	var nodes []*node
	for _, entry := range view.Nodes {
		if index, found := cluster.SearchByID(previous, entry.Id); entry.IsLive() && found {
			nodes = append(nodes, previous[index])
		} else if entry.IsLive() {
			ctx, stop := context.WithCancel(r.ctx)
			n := &node{peer: entry.GetPeer(), stop: stop}
			nodes = append(nodes, n)
			r.tasks.Go(func() { r.maintainLink(ctx, n) })
		}
	}
	r.nodes.Store(&nodes)
	fenced := slices.DeleteFunc(slices.Clone(*r.fencedNodes.Load()), func(n *node) bool { return view.GetNode(n.peer.Node) == nil })
	for _, n := range previous {
		if view.IsFenced(n.peer.Node) {
			r.outages.recordOutage(n.peer.Node, n.link.Load())
			n.stop()
			fenced = append(fenced, n)
		}
	}
	r.fencedNodes.Store(&fenced)
	r.outages.applyView(view)
}

func (r *router) maintainLink(ctx context.Context, n *node) {
	for ctx.Err() == nil {
		l, err := openLink(ctx, r.pool, n.peer)
		if r.setSuspected(n, err != nil && ctx.Err() == nil); err == nil {
			l.sender = r.senders.GetSender(l.conn)
			r.tasks.Go(func() { r.serveLink(ctx, l) })
			n.earlierDurableSlot.Store(n.getDurableSlot())
			n.link.Store(l)
			r.setStalled(n, false)
			r.notifyChanged()
			wakeup.Send(r.heartbeatNeeded)
			stop := context.AfterFunc(ctx, l.close)
			l.watch(func(unresponsiveTicks int) { r.recordResponseGap(n, unresponsiveTicks) }, func(isStalled bool) { r.setStalled(n, isStalled) }, &r.hasSuspects)
			stop()
		}
		if ctx.Err() == nil {
			r.setStalled(n, true)
		}
		ctxtime.Sleep(ctx, redialDelay)
	}
}

func (r *router) recordResponseGap(n *node, unresponsiveTicks int) {
	if unresponsiveTicks >= delayedTicks {
		n.wasDelayed.Store(true)
	}
	r.setSuspected(n, unresponsiveTicks >= suspectTicks)
	if unresponsiveTicks >= suspectTicks {
		r.outages.markUnresponsive(n.peer.Node)
	}
}

func (r *router) setStalled(n *node, isStalled bool) {
	n.stallMu.Lock()
	defer n.stallMu.Unlock()
	switch wasStalled := n.isStalled.Swap(isStalled); {
	case wasStalled == isStalled:
	case isStalled:
		r.outages.recordOutage(n.peer.Node, n.link.Load())
	default:
		r.outages.endOutage(n.peer.Node)
		r.notifyChanged()
	}
}

func (r *router) setSuspected(n *node, isSuspected bool) {
	wasSuspected := n.isSuspected.Swap(isSuspected)
	if wasSuspected && !isSuspected {
		r.notifyChanged()
	}
	if wasSuspected || !isSuspected {
		return
	}
	r.logger.Warn("compute node does not respond", "node", n.peer.Node, "address", n.peer.Address)
	wakeup.Send(r.heartbeatNeeded)
}

// getLink returns nil unless the node is responding.
func (n *node) getLink() *link {
	if l := n.link.Load(); l.isUsable() && !n.isSuspected.Load() {
		return l
	}
	return nil
}

// getPromptLink is getLink for a new request.
func (n *node) getPromptLink() *link {
	if n.isStalled.Load() {
		return nil
	}
	return n.getLink()
}

// mayWait reports whether request may keep waiting for a link.
func (r *router) mayWait(request *protocol.Request) bool {
	return len(request.Route) == 0 || r.outages.mayWait(r.cluster.Locate(request.Route).Owner, r.counters.OpenConnections.Load())
}

// findLink returns the link for a first request, or nil if it has to wait. It may change the placement.
func (r *router) findLink(request *protocol.Request) *link {
	if r.counters.Storage.Load().IsBlocking() {
		return nil
	}
	return r.chooseLink(request)
}

// chooseLink is findLink for a call that needs no storage.
func (r *router) chooseLink(request *protocol.Request) *link {
	nodes := *r.nodes.Load()
	if len(request.Route) > 0 {
		located := r.cluster.Locate(request.Route)
		index, found := cluster.SearchByID(nodes, located.Owner)
		if !found {
			return nil
		}
		request.RouteEpoch = located.Epoch
		// If the keys under a route lie in several ranges, only the statement can tell which one it needs.
		if request.WaitedNanos == 0 && len(located.End) > len(request.Route) && bytes.HasPrefix(located.End, request.Route) {
			request.Placement = protocol.Placement_BY_FIRST_KEY
		}
		return nodes[index].getPromptLink()
	}
	var restricted *link
	for offset, first := 0, rand.IntN(max(1, len(nodes))); offset < len(nodes); offset++ {
		if l := nodes[(first+offset)%len(nodes)].getPromptLink(); l != nil && !l.isRestricted.Load() {
			return l
		} else if l != nil {
			restricted = l
		}
	}
	if restricted != nil {
		request.Placement = protocol.Placement_THIS_NODE
	}
	return restricted
}

func (r *router) sendHeartbeats() {
	ticker := time.NewTicker(cluster.ProxyHeartbeatInterval)
	defer ticker.Stop()
	host, _ := os.Hostname() // without it, the address and the process ID identify the proxy
	var slowTimes slowTimeReporter
	for r.ctx.Err() == nil {
		heartbeat := &cluster.ProxyHeartbeat{Address: r.address, Pid: int64(os.Getpid()), Host: host, Usage: cluster.NewUsage(r.store)}
		heartbeat.ProxyId, heartbeat.Zone = r.proxyID, r.zone
		heartbeat.Usage.ClientErrors = uint64(r.counters.Errors.Load())
		heartbeat.Usage.LatencyCounts = r.counters.Latency.GetCounts()
		heartbeat.SlowTimes = slowTimes.takeIncreases(&r.counters.Delays)
		heartbeat.DurableSlots = map[uint64]uint64{}
		for _, n := range slices.Concat(*r.nodes.Load(), *r.fencedNodes.Load()) {
			heartbeat.DurableSlots[n.peer.Node] = n.getDurableSlot()
		}
		var linkedCount int64
		for _, n := range *r.nodes.Load() {
			heartbeat.HighestNode = n.peer.Node
			if n.wasDelayed.Swap(false) || n.isSuspected.Load() {
				heartbeat.DelayedNodes = append(heartbeat.DelayedNodes, n.peer.Node)
			}
			switch {
			case n.isSuspected.Load():
				heartbeat.UnreachableNodes = append(heartbeat.UnreachableNodes, n.peer.Node)
			case n.getLink() != nil:
				linkedCount++
			default:
				heartbeat.ConnectingNodes = append(heartbeat.ConnectingNodes, n.peer.Node)
			}
		}
		r.counters.LinkedNodes.Store(linkedCount)
		r.hasSuspects.Store(len(heartbeat.DelayedNodes) > 0)
		ctx, cancel := context.WithTimeout(r.ctx, cluster.ProxyHeartbeatInterval)
		_ = r.cluster.CallController(ctx, cluster.MethodProxyHeartbeat, heartbeat, nil) // the next one replaces it
		cancel()
		select {
		case <-ticker.C:
		case <-r.heartbeatNeeded:
		case <-r.ctx.Done():
		}
	}
}
