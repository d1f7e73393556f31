package activity

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/cluster"
	"spate/internal/rpc"
)

// methodListProxies is served by the active controller.
const methodListProxies rpc.Method = 178 // cluster.Empty, ProxyIDs

// A proxy whose connection ends within maxExitDelay of a heartbeat has exited, or is about to connect again.
const maxExitDelay = 5 * time.Second

// ProxyRegistry holds the proxies that may have sessions, for the nodes that they have no link to. A paused proxy keeps its
// connection to the controller for any time. The zero value is ready.
type ProxyRegistry struct {
	// connections maps each *rpc.Conn to its *registration.
	connections sync.Map
}

type registration struct {
	proxyID        uint64
	heartbeatNanos atomic.Int64
}

// ObserveHeartbeat must be called by the reader of conn.
func (r *ProxyRegistry) ObserveHeartbeat(conn *rpc.Conn, proxyID uint64) {
	value, isKnown := r.connections.LoadOrStore(conn, &registration{proxyID: proxyID})
	entry := value.(*registration)
	entry.heartbeatNanos.Store(time.Now().UnixNano())
	if isKnown {
		return
	}
	context.AfterFunc(conn.Context(), func() {
		if time.Since(time.Unix(0, entry.heartbeatNanos.Load())) < maxExitDelay {
			r.connections.Delete(conn)
		} else {
			time.AfterFunc(unresponsiveProxyTimeout, func() { r.connections.Delete(conn) })
		}
	})
	for earlier, value := range r.connections.Range {
		if earlier != conn && value.(*registration).proxyID == proxyID {
			r.connections.Delete(earlier)
		}
	}
}

// Register adds the method of r to handlers.
func (r *ProxyRegistry) Register(handlers *rpc.Handlers) {
	rpc.HandleInline(handlers, methodListProxies, func(request rpc.Request, _ *cluster.Empty) {
		listed := &ProxyIDs{}
		for _, value := range r.connections.Range {
			listed.Ids = append(listed.Ids, value.(*registration).proxyID)
		}
		request.Reply(listed)
	})
}
