// Package proxy is the endpoint of PostgreSQL clients. It owns their connections, settings and prepared
// statements, sends each transaction to the compute node that owns its first key, and looks up the
// outcome of a commit whose reply was lost (I11). It holds nothing durable.
package proxy

import (
	"crypto/tls"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"spate/internal/base/delay"
	"spate/internal/base/latency"
	"spate/internal/cluster"
	"spate/internal/kv/tuning"
	"spate/internal/objstore"
	"spate/internal/rpc"
)

// DefaultMaxConnections is the default of Config.MaxConnections.
const DefaultMaxConnections = 50_000

// Config configures a proxy.
type Config struct {
	// Listener accepts plain client connections. Run closes it.
	Listener net.Listener
	// Store holds the cluster state.
	Store objstore.Store
	// Network reaches compute nodes and controllers.
	Network rpc.Network
	// Zone, which may be empty, names the machines that fail together with this one.
	Zone string
	// TLS is offered to clients. Clients that are not on loopback must use it, so nil refuses them.
	TLS *tls.Config
	// Verifier is the result of scramverifier.New for the password of the bootstrap superuser.
	Verifier string
	// MaxConnections bounds the client connections. 0 selects DefaultMaxConnections.
	MaxConnections int
	// MaxDescriptors is the limit of open files of the process, which may lower MaxConnections. 0 stands for no limit.
	MaxDescriptors int
	// SpillDirectories lists, in order of preference, where rows that wait for a fetch and long unnamed statements may be written.
	// Without one they stay in memory.
	SpillDirectories []string
	// MemoryBytes is the memory limit of the process, from which its budgets are derived. 0 stands for unlimited memory.
	MemoryBytes int64
	// GetMemoryUsage returns the live heap as a fraction of MemoryBytes. nil stands for unlimited memory.
	GetMemoryUsage func() float64
	// StalledMessageTimeout, unless 0, replaces defaultStalledMessageTimeout.
	StalledMessageTimeout time.Duration
	// Logger may be nil, which selects slog.Default.
	Logger *slog.Logger
	// Counters, if not nil, is updated while the proxy runs.
	Counters *Counters
	// ObserveSessionEnd, if not nil, is called once the rollback of a closed connection has been sent. It serves tests.
	ObserveSessionEnd func(sessionPID uint32)
	// Switches is for tests.
	Switches tuning.Switches
}

// Counters holds the metrics of a proxy. All but OpenConnections, LinkedNodes and Storage only rise.
type Counters struct {
	// Errors counts the errors sent to clients that have logged in.
	Errors          atomic.Int64
	OpenConnections atomic.Int64
	// LinkedNodes is the number of compute nodes that responded at the last heartbeat.
	LinkedNodes atomic.Int64
	// Storage is the condition of object storage, or nil before the first check.
	Storage atomic.Pointer[cluster.StorageHealth]
	// Latency holds the time to the first reply of one in latencySamplePeriod requests, waits and reruns included.
	Latency latency.Histogram
	// Delays divides that time, for all requests, by cause.
	Delays delay.Totals
	// RefusedConnections counts failed logins and connections past the limit.
	RefusedConnections atomic.Int64
	// Requests counts the requests sent to compute nodes, resent ones included.
	Requests atomic.Int64
	// Redirects counts the requests that a node redirected because another node owns their route.
	Redirects atomic.Int64
	// RetryableErrors counts the errors with SQLSTATE 40001 sent to clients.
	RetryableErrors atomic.Int64
	// UnavailableErrors counts those of them for which no node was available in time.
	UnavailableErrors atomic.Int64
	// Lookups counts the requests whose outcome was looked up.
	Lookups atomic.Int64
	// Reruns counts the requests that ran again, unnoticed by the client, after their node was lost.
	Reruns atomic.Int64
	// UnknownOutcomes counts the errors with SQLSTATE 40003 sent to clients.
	UnknownOutcomes atomic.Int64
}
