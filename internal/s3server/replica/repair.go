package replica

import (
	"context"
	"sync"
	"time"

	"spate/internal/base/priority"

	"golang.org/x/sync/errgroup"
)

const (
	repairInterval = 100 * time.Millisecond
	// uploadGracePeriod gives an upload time to reach the slowest replica before that fetches the body.
	uploadGracePeriod = 300 * time.Millisecond
	repairRetryDelay  = time.Second
	repairBatchSize   = 256
	repairConcurrency = 8
)

// repairBodies fetches missing bodies from the other replicas until none is due.
func (n *Node) repairBodies() {
	for isBusy := true; isBusy; {
		isBusy = false
		for _, s := range n.localShards {
			if objects := s.takeRepairBatch(); len(objects) > 0 {
				isBusy = s.repairObjects(objects) > 0 || isBusy
			}
		}
	}
}

func (s *shard) takeRepairBatch() (objects []Object) {
	s.node.runUnderLock(func() {
		if s.node.space.isFull() || !s.hasQuorum() {
			return
		}
		now, inlineBytes, visitedCount := time.Now(), int64(0), 0
		for id, body := range s.missing { // Map order is random, so a bounded scan reaches every body in time.
			if visitedCount++; visitedCount > 4*repairBatchSize || len(objects) == repairBatchSize || inlineBytes >= copyBatchBytes {
				return
			}
			if object, exists := s.objects.Get(Object{Name: body.name}); exists && !now.Before(body.fetchAfter) && s.transfers[id] == 0 {
				s.missing[id] = missingBody{name: body.name, fetchAfter: now.Add(repairRetryDelay)}
				objects = append(objects, object)
				if object.isInline() {
					inlineBytes += object.Size
				}
			}
		}
	})
	return objects
}

// repairObjects leaves a body that it cannot fetch marked as missing.
func (s *shard) repairObjects(objects []Object) (repairedCount int) {
	n := s.node
	var mu sync.Mutex
	var bodies []inlineBody
	var group errgroup.Group
	group.SetLimit(repairConcurrency)
	for _, object := range objects {
		group.Go(func() error {
			fetchChunk := func(encodedOffset, encodedLength int64) ([]byte, error) {
				ctx, cancel := context.WithTimeout(n.ctx, peerRequestTimeout)
				defer cancel()
				return n.readBlocks(ctx, s.index, object, encodedOffset, encodedLength)
			}
			var encoded []byte
			var err error
			if object.isInline() {
				encoded, err = fetchChunk(0, object.getEncodedSize())
			} else {
				_, err = s.storeFile(object, priority.NoReserve, fetchChunk)
			}
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				repairedCount++
				if object.isInline() {
					bodies = append(bodies, inlineBody{object, encoded})
				}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		n.logger.Debug("some bodies were not repaired", "shard", s.index, "error", err)
	}
	if s.storeInlineBodies(bodies) != nil {
		return 0
	}
	n.repairedBodies.Add(int64(repairedCount))
	return repairedCount
}
