package compute

import (
	"context"
	"fmt"
	"sync"
	"time"

	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/rpc"
)

const methodPrefetch rpc.Method = 48 // PrefetchRequest, cluster.Empty

const (
	// A source flushes before it releases if the unflushed memory of one intent exceeds maxRemainderBytes and there is
	// time, or if that for one target, whose log has to store it, exceeds maxTargetRemainderBytes.
	maxRemainderBytes       = 2 << 20
	maxTargetRemainderBytes = 16 << 20
	// A target loads up to batchPrefetchBytes for a batch of any length, hottest blocks first, or urgentBatchPrefetchBytes from an
	// overloaded source. At 60 MB/s, three batches take less than half of the source's timeout.
	batchPrefetchBytes       = 16 << 20
	urgentBatchPrefetchBytes = 8 << 20
	// copiedBytes of a range's tails and hottest blocks go with the request to prefetch. They cost the source as much as
	// one transaction, and save the target and storage a GET each. maxBatchCopiedBytes bounds the source's work, and the delay
	// of transactions on the same connection. See journal/decisions/mass-handoff.md.
	copiedBytes         = 64 << 10
	maxBatchCopiedBytes = 256 << 10
	// A target loads maxPrefetchCount batches at once, in order of arrival. If all shared its link, all would end late.
	maxPrefetchCount = 4
)

// targetShare is what one node receives from a batch of intents.
type targetShare struct {
	descriptors    []*lsm.Descriptor
	unflushedBytes int64
	// isHot means that all descriptors are subranges of ranges that are split because of their load.
	isHot bool
}

// prepareHandoffs connects to the targets of intents, shrinks large handoffs by a flush, and returns the share of each target.
func (n *Node) prepareHandoffs(intents []*cluster.Intent, isUrgent bool) (map[uint64]*targetShare, error) {
	shares, needsFlush := n.describeShares(intents, isUrgent)
	for target := range shares {
		if peer, err := n.cluster.GetView().FindLivePeer(target); err == nil {
			_, _ = n.Engine.Pool.ConnectWithin(n.ctx, peer, 0) // the dial continues during the drain
		}
	}
	if needsFlush {
		flushed := make(chan error, 1)
		go func() { _ = n.writeCheckpoint(n.ctx, n.Engine.Clock.Now(), func(err error) { flushed <- err }) }() // the next one reports a failure
		if err := n.waitForFlush(flushed, intents); err != nil {
			return nil, fmt.Errorf("flush before the handoff: %w", err)
		}
		shares, _ = n.describeShares(intents, isUrgent)
	}
	return shares, nil
}

// waitForFlush returns early if the node becomes overloaded and the handoffs fit into the logs without the flush. A flush yields
// to requests, so it would delay the moves that end the overload.
func (n *Node) waitForFlush(flushed <-chan error, intents []*cluster.Intent) error {
	ticker := time.NewTicker(minHeartbeatGap)
	defer ticker.Stop()
	for {
		select {
		case err := <-flushed:
			return err
		case <-ticker.C:
		}
		if n.isOverloaded() {
			if _, needsFlush := n.describeShares(intents, true); !needsFlush {
				return nil
			}
			return <-flushed
		}
	}
}

func (n *Node) describeShares(intents []*cluster.Intent, isUrgent bool) (shares map[uint64]*targetShare, needsFlush bool) {
	shares = map[uint64]*targetShare{}
	for index, inputs := range n.Engine.DescribeInputs(intents) {
		outputs := intents[index].GetOutputs()
		for _, output := range outputs {
			if output.Owner == n.ID {
				continue
			}
			share := shares[output.Owner]
			if share == nil {
				share = &targetShare{isHot: isUrgent}
				shares[output.Owner] = share
			}
			share.isHot = share.isHot && len(outputs) > 1
			share.unflushedBytes += inputs.UnflushedBytes / int64(len(outputs))
			needsFlush = needsFlush || share.unflushedBytes > maxTargetRemainderBytes || inputs.UnflushedBytes > maxRemainderBytes && !isUrgent
			for _, descriptor := range inputs.Descriptors {
				if clipped := descriptor.ClipForLoading(output.Span()); clipped != nil {
					share.descriptors = append(share.descriptors, clipped)
				}
			}
		}
	}
	return shares, needsFlush
}

// warmTargets sends each target one request to prefetch, and returns a channel that is closed once all have ended. A target
// that fails to prefetch only starts colder.
func (n *Node) warmTargets(shares map[uint64]*targetShare, isUrgent bool) <-chan struct{} {
	ctx, cancel := context.WithTimeout(n.ctx, warmingTimeout)
	var calls sync.WaitGroup
	for target, share := range shares {
		if len(share.descriptors) > 0 {
			calls.Go(func() { _ = n.callNode(ctx, target, methodPrefetch, n.buildPrefetchRequest(share, isUrgent)) })
		}
	}
	go func() {
		calls.Wait()
		cancel()
	}()
	return ctx.Done()
}

func (n *Node) buildPrefetchRequest(share *targetShare, isUrgent bool) *PrefetchRequest {
	request := &PrefetchRequest{Descriptors: share.descriptors, BudgetBytes: batchPrefetchBytes, IsHot: share.isHot}
	if isUrgent {
		request.BudgetBytes = urgentBatchPrefetchBytes
	}
	if !share.isHot {
		request.HotBlocks = n.Engine.Files.ListHotBlocks(share.descriptors, request.BudgetBytes, min(copiedBytes*int64(len(share.descriptors)), maxBatchCopiedBytes))
	}
	return request
}

func (n *Node) handlePrefetch(_ context.Context, request *PrefetchRequest) (*cluster.Empty, error) {
	if request.IsHot {
		return &cluster.Empty{}, n.Engine.Files.Preload(n.ctx, request.Descriptors)
	}
	n.reportSurge(len(request.Descriptors))
	n.transfers.prefetchSlots <- struct{}{}
	defer func() { <-n.transfers.prefetchSlots }()
	return &cluster.Empty{}, n.Engine.Files.Prefetch(n.ctx, request.Descriptors, request.HotBlocks, request.BudgetBytes)
}

func (n *Node) handlePreload(ctx context.Context, request *cluster.Range) (*cluster.Empty, error) {
	descriptor := n.Engine.GetDescriptor(request.Id)
	if descriptor == nil {
		return nil, fmt.Errorf("node %d does not own range %d", n.ID, request.Id)
	}
	return &cluster.Empty{}, n.Engine.Files.Preload(ctx, []*lsm.Descriptor{descriptor})
}

// prefetchLateFiles loads what the source of handoffs has flushed or compacted since its request to prefetch.
func (n *Node) prefetchLateFiles(handoffs []*cluster.Handoff) {
	var descriptors []*lsm.Descriptor
	for _, handoff := range handoffs {
		image, _ := nodestate.DecodeImage(handoff) // Engine.Acquire has decoded it too
		descriptors = append(descriptors, image.GetLayout())
	}
	_ = n.Engine.Files.Prefetch(n.ctx, descriptors, nil, copiedBytes*int64(len(handoffs))) // a read that needs the file reports the error
}
