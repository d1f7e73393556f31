package cluster

import (
	"time"

	"spate/internal/rpc"
)

// HeartbeatInterval is the period of a compute node's heartbeats.
const HeartbeatInterval = 100 * time.Millisecond

// ProxyHeartbeatInterval is the period of a proxy's heartbeats.
const ProxyHeartbeatInterval = 250 * time.Millisecond

// WatchInterval is the longest time for which the controller holds a WatchRequest.
const WatchInterval = 250 * time.Millisecond

// Methods that the active controller serves. Package controller uses 16 to 31 for administration.
const (
	MethodRegister       rpc.Method = 1 + iota // RegisterRequest, RegisterResponse
	MethodHeartbeat                            // Heartbeat, HeartbeatResponse
	MethodSplit                                // Boundaries, Empty
	MethodWatch                                // WatchRequest, WatchResponse
	MethodProxyHeartbeat                       // ProxyHeartbeat, Empty
	// MethodLookupSealed is MethodLookup without the wait for the recovery. Only the status NOT_COMMITTED of its response is final.
	MethodLookupSealed // LookupRequest, LookupResponse
)

// Methods that a compute node serves.
const (
	MethodReshape      rpc.Method = 32 + iota // ReshapeBatch, ReshapeResults
	MethodAcquire                             // AcquireRequest, Empty
	MethodGetHandoffs                         // GetHandoffsRequest, AcquireRequest
	MethodSuggestSplit                        // SuggestSplitRequest, Boundaries
	// For a fenced node, every compute node and the controller serve MethodLookup.
	MethodLookup // LookupRequest, LookupResponse
	// MethodAnnounce lets the source of an urgent intent prepare while the intent is being recorded. It binds nobody.
	MethodAnnounce         // ReshapeRequest, Empty
	MethodGetStorageHealth // Empty, StorageHealth
	MethodGetState         // WatchRequest, WatchResponse without deltas
	MethodPoll             // PollRequest, PollResponse
	MethodPreload          // Range, Empty
	MethodListGroups       // Empty, PartitionGroups
)

// ErrTooManyBoundaries is the reply to a MethodSplit beyond Boundaries.MaxPinnedBytes.
const ErrTooManyBoundaries = rpc.RemoteError("the pinned boundaries would exceed their limit")
