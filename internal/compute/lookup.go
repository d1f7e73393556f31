package compute

import (
	"context"
	"fmt"

	"spate/internal/cluster"
	"spate/internal/engine/recovery"
	"spate/internal/engine/wal"
)

const (
	// A lookup fetches up to 1/lookupDivisor of Config.MemoryBytes at a time.
	lookupDivisor = 8
	// maxRecoveredLookupSlots bounds the parallel fetches from another node's log, whose slots have unknown sizes.
	maxRecoveredLookupSlots = 8
)

// lookUpRequests implements I11 for a fenced node, or from the node's own log. The proxy has then made sure that the requests have
// finished, so all their records precede a proof that starts now.
func (n *Node) lookUpRequests(ctx context.Context, request *cluster.LookupRequest) (*cluster.LookupResponse, error) {
	if request.Node != n.ID {
		return n.recoveredLookups.LookUp(ctx, request)
	}
	proof, slot := n.Engine.Log.StartProof()
	if err := n.Engine.Log.Wait(ctx, wal.Barrier{Stamp: proof}); err != nil {
		return nil, err
	}
	truncated := n.cluster.GetView().GetNode(n.ID).GetTruncatedSlot()
	maxParallelSlots := n.Engine.Log.CountSlotsWithin(max(request.FirstSlot, truncated), n.config.MemoryBytes/lookupDivisor)
	response, err := recovery.LookUpLive(ctx, n.Store, request, truncated, slot+1, maxParallelSlots)
	for index, outcome := range response.GetOutcomes() {
		if id := request.RequestIds[index]; outcome.Status == cluster.LookupResponse_COMMITTED && n.Engine.IsDeliveringOutcome(id) {
			return nil, fmt.Errorf("the schema change of request %x has not reached every node", id)
		}
	}
	return response, err
}
