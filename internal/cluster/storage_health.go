package cluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"spate/internal/objstore"
)

const (
	storageSampleCount   = 3
	storageSampleTimeout = 500 * time.Millisecond
	// healthyResponseTimeout bounds the wait for other responses after a healthy one.
	healthyResponseTimeout = 20 * time.Millisecond
)

// NewStorageHealth describes the recent requests of store.
func NewStorageHealth(store objstore.Store) *StorageHealth {
	err := objstore.NewReliable(store).CheckHealth()
	switch {
	case err == nil:
		return &StorageHealth{}
	case errors.Is(err, objstore.ErrFull):
		return &StorageHealth{Condition: StorageHealth_FULL, Message: err.Error()}
	case errors.Is(err, objstore.ErrUnavailable):
		return &StorageHealth{Condition: StorageHealth_UNAVAILABLE, Message: err.Error()}
	default:
		return &StorageHealth{Condition: StorageHealth_UNSAFE, Message: err.Error()}
	}
}

// IsBlocking reports whether no transaction can commit. h may be nil.
func (h *StorageHealth) IsBlocking() bool {
	return h.GetCondition() == StorageHealth_FULL || h.GetCondition() == StorageHealth_UNAVAILABLE
}

// FetchStorageHealth asks a sample of the sentinels. It returns UNSAFE if one reports it, since only some may have seen
// the cause, and otherwise the best condition, or the client's own if none responds.
// It needs no controller. While one node's log stalls or no controller responds, they all write, so all notice.
func (c *Client) FetchStorageHealth(ctx context.Context) *StorageHealth {
	ctx, cancel := context.WithTimeout(ctx, storageSampleTimeout)
	defer cancel()
	nodes := c.GetView().ListSentinels()
	sample := rand.Perm(len(nodes))[:min(len(nodes), storageSampleCount)]
	responses := make(chan *StorageHealth, len(sample))
	for _, index := range sample {
		go func() {
			response := &StorageHealth{}
			if c.pool.Call(ctx, nodes[index].GetPeer(), MethodGetStorageHealth, &Empty{}, response) != nil {
				response = nil
			}
			responses <- response
		}()
	}
	var chosen *StorageHealth
	for range sample {
		switch response := <-responses; {
		case response.GetCondition() == StorageHealth_UNSAFE:
			return response
		case response != nil && !response.IsBlocking():
			chosen = response
			time.AfterFunc(healthyResponseTimeout, cancel)
		case chosen == nil:
			chosen = response
		}
	}
	if chosen == nil {
		return NewStorageHealth(c.store)
	}
	return chosen
}

// ProbeStorageHealth returns the client's own condition after a write.
func (c *Client) ProbeStorageHealth(ctx context.Context) *StorageHealth {
	ctx, cancel := context.WithTimeout(ctx, storageSampleTimeout)
	defer cancel()
	_, _ = c.store.Put(ctx, objstore.ProbePrefix+"health", []byte{0}, objstore.Condition{DiscardsReplaced: true}) // the store records a failure
	return NewStorageHealth(c.store)
}

// MaxSentinelCount bounds the nodes that write slots only as evidence, so that a slow store gets little extra load.
const MaxSentinelCount = 8

// ListSentinels returns live nodes, spread evenly over all, that write slots while the failure detector needs evidence.
func (s *State) ListSentinels() (sentinels []*Node) {
	live := slices.DeleteFunc(slices.Clone(s.Nodes), func(node *Node) bool { return !node.IsLive() })
	count := min(len(live), MaxSentinelCount)
	for index := range count {
		sentinels = append(sentinels, live[index*len(live)/count])
	}
	return sentinels
}
