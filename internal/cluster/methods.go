package cluster

import (
	"time"

	"spate/internal/rpc"
)

// HeartbeatInterval is the period of a compute node's heartbeats.
const HeartbeatInterval = 100 * time.Millisecond

// Methods that the active controller serves.
const (
	MethodRegister  rpc.Method = 1 + iota // RegisterRequest, RegisterResponse
	MethodHeartbeat                       // Heartbeat, HeartbeatResponse
	MethodSplit                           // Boundaries, Empty
)

// Methods that a compute node serves.
const (
	MethodReshape      rpc.Method = 32 + iota // ReshapeRequest, ReshapeResponse
	MethodAcquire                             // AcquireRequest, Empty
	MethodGetHandoffs                         // GetHandoffsRequest, AcquireRequest
	MethodSuggestSplit                        // SuggestSplitRequest, Boundaries
	// MethodLookup is also served by the controller, for sealed nodes.
	MethodLookup // LookupRequest, LookupResponse
)
