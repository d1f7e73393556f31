package objstore

import (
	"context"
	"encoding/json"
	"math/rand/v2"

	"spate/internal/base/placement"
)

// reportedLayout is a placement.LayoutHeader and its contents.
type reportedLayout struct {
	placement.Layout
	header string
}

func (s *endpointSet) recordLayout(header string) {
	last, next := s.layout.Load(), &reportedLayout{header: header}
	if last != nil && last.header == header || json.Unmarshal([]byte(header), &next.Layout) != nil || !next.IsValid() {
		return
	}
	if last == nil || next.Zones != nil {
		s.layout.Store(next)
	}
}

// getReplicas returns the endpoints that hold the keys of the endpoint at index, if the store is the built-in one.
func (s *endpointSet) getReplicas(index int) [placement.ReplicaCount]int {
	if layout := s.layout.Load(); layout != nil && len(layout.Shards) == len(s.endpoints) {
		return layout.Shards[index]
	}
	return placement.GetRingReplicas(index, len(s.endpoints))
}

// FetchLayout asks one endpoint of the built-in store, and returns the last layout that any has reported, or the zero value.
func (r *Reliable) FetchLayout(ctx context.Context) placement.Layout {
	client, isS3 := r.store.(*S3)
	if !isS3 {
		return placement.Layout{}
	}
	set := client.location.Load().endpoints
	if len(set.endpoints) >= placement.ReplicaCount {
		set.mu.Lock()
		e := set.findAlternative(rand.IntN(len(set.endpoints)), false)
		set.mu.Unlock()
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		if e != nil {
			client.probeEndpoint(ctx, e, "")
		}
	}
	if layout := set.layout.Load(); layout != nil {
		return layout.Layout
	}
	return placement.Layout{}
}
