package replica

import (
	"cmp"
	"slices"
	"time"
)

const (
	reclaimInterval = 200 * time.Millisecond
	// checkpointRatio is the least journal growth between checkpoints, as a multiple of a checkpoint's size.
	checkpointRatio = 8
	// Compaction runs while garbage exceeds both slackSegments segments and the live inline bodies. Log
	// objects die together, so most segments empty by themselves before that.
	slackSegments = 4
	// maxCompactedSegments bounds the live bytes that one round copies, in segments.
	maxCompactedSegments = 2
	// copyBatchBytes bounds the copied bytes that a PUT can queue behind.
	copyBatchBytes = 512 << 10
)

// reclaimer writes checkpoints and frees the space of deleted objects.
type reclaimer struct {
	node       *Node
	checkpoint checkpointInfo
}

func (r *reclaimer) reclaimSpace() (err error) {
	n := r.node
	isFull := n.checkFreeSpace()
	if err := n.removeObsoleteFiles(); err != nil {
		return err
	}
	threshold := max(n.options.SegmentBytes, checkpointRatio*r.checkpoint.size)
	if isFull {
		threshold = max(n.options.SegmentBytes/16, r.checkpoint.size)
	}
	if n.journal.GetPosition()-r.checkpoint.journalPosition >= threshold {
		if r.checkpoint, err = n.writeCheckpoint(); err != nil {
			return err
		}
	}
	empty, sparse := r.selectSegments(isFull)
	for _, number := range empty {
		if err := n.journal.RemoveSegment(number); err != nil {
			return err
		}
	}
	return n.compactSegments(sparse)
}

// selectSegments returns the segments to remove, and those whose live bodies are worth copying.
func (r *reclaimer) selectSegments(isFull bool) (empty []uint32, sparse map[uint32]bool) {
	n := r.node
	type candidate struct {
		number     uint32
		live, size int64
	}
	var candidates []candidate
	var totalLive, totalGarbage int64
	sizes := n.journal.GetSegmentSizes()
	n.runUnderLock(func() {
		for number, size := range sizes {
			live := min(n.liveBytes[number], size)
			totalLive += live
			switch {
			case number >= r.checkpoint.firstSegment:
			case n.liveBytes[number] == 0:
				empty = append(empty, number)
			default:
				totalGarbage += size - live
				candidates = append(candidates, candidate{number, live, max(size, 1)})
			}
		}
	})
	allowedGarbage := max(totalLive, slackSegments*n.options.SegmentBytes)
	if isFull {
		allowedGarbage = 0
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.live*b.size, b.live*a.size) })
	sparse = map[uint32]bool{}
	copiedBytes := int64(0)
	for _, c := range candidates {
		if totalGarbage <= allowedGarbage || copiedBytes >= maxCompactedSegments*n.options.SegmentBytes || c.live > c.size*3/4 {
			break
		}
		sparse[c.number] = true
		copiedBytes += c.live
		// Going below the limit spreads the cost of scanning the index over several segments.
		totalGarbage -= (c.size - c.live) / 2
	}
	return empty, sparse
}

// compactSegments copies the live bodies of segments to the journal's tail, which leaves them empty.
func (n *Node) compactSegments(segments map[uint32]bool) error {
	if len(segments) == 0 {
		return nil
	}
	for _, s := range n.localShards {
		var batch []inlineBody
		batchBytes := 0
		for object := range s.getObjects() {
			if !segments[object.location.Segment] {
				continue
			}
			encoded, err := s.readLocalBlocks(object, 0, object.getEncodedSize())
			if err != nil {
				continue // The object is deleted, or its body is now marked as missing.
			}
			batch = append(batch, inlineBody{object, encoded})
			if batchBytes += len(encoded); batchBytes >= copyBatchBytes {
				if err := s.storeInlineBodies(batch); err != nil {
					return err
				}
				batch, batchBytes = nil, 0
			}
		}
		if err := s.storeInlineBodies(batch); err != nil {
			return err
		}
	}
	return nil
}

type inlineBody struct {
	object  Object
	encoded []byte
}

// storeInlineBodies excludes checkpoints. One that began between a record and its fsync would save the object without
// its new location, and start replay after the record.
func (s *shard) storeInlineBodies(bodies []inlineBody) error {
	s.node.checkpointMu.Lock()
	defer s.node.checkpointMu.Unlock()
	return s.node.updateDurably(func() {
		for _, body := range bodies {
			s.journalBody(body.object, body.encoded)
		}
	})
}

// getObjects iterates, without the lock, over the objects that exist when it is called.
func (s *shard) getObjects() func(yield func(Object) bool) {
	s.node.mu.Lock()
	defer s.node.mu.Unlock()
	return s.objects.Copy().Scan
}

func (n *Node) removeObsoleteFiles() error {
	var names []string
	n.runUnderLock(func() { names, n.obsoleteFiles = n.obsoleteFiles, nil })
	for _, name := range names {
		if err := n.bodyDirectory.Remove(name); err != nil {
			return err
		}
	}
	return nil
}
