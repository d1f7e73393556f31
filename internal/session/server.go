// Package session runs the requests of proxies on a compute node.
package session

import (
	"spate/internal/cluster"
	"spate/internal/kv"
	"spate/internal/rpc"
	"spate/internal/sql"
)

// Node is the compute node on which a Server runs. Its methods must not block.
type Node interface {
	// Locate returns the best known range that contains route, or nil. isLocal reports whether this node
	// serves it.
	Locate(route []byte) (r *cluster.Range, isLocal bool)
	// GetDurableSlot returns a slot below which every slot of the node's log is durable.
	GetDurableSlot() uint64
	// IsDraining reports whether the node is about to stop.
	IsDraining() bool
	// ReportOverload asks for an immediate heartbeat.
	ReportOverload()
}

// Config configures a Server.
type Config struct {
	DB     kv.DB
	Engine *sql.Engine
	Node   Node
	// Cores is the CPU capacity of the node.
	Cores float64
	// MemoryBytes is the memory that requests in progress may use. It bounds their number.
	MemoryBytes int64
}

// Server runs the requests of proxies.
type Server struct{}

// NewServer returns a server. Its goroutines end with the connections of its proxies.
func NewServer(config Config) *Server { return &Server{} }

// Register adds the methods of the server to handlers.
func (s *Server) Register(handlers *rpc.Handlers) {}

// TakeLoad returns the traffic since the previous call.
func (s *Server) TakeLoad() *cluster.RequestLoad { return &cluster.RequestLoad{} }

// GetTransactionCount returns the number of transactions in progress. A draining node waits for 0.
func (s *Server) GetTransactionCount() int { return 0 }
