package history

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/recovery"
	"spate/internal/kv/keys"
)

// Cut is the state of all routes at one instant. It follows rows and not their owners: a partition is the newest image that the base
// has of its routes, and the later commits to them in any log. So it needs no file that a later move or failover wrote.
type Cut struct {
	Instant hlc.Timestamp
	// Partitions ascend and cover keys.AllRoutes.
	Partitions []*Partition
	ingests    []ingest
}

// ingest is the part of a commit in the log of node that is in files.
type ingest struct {
	node uint64
	nodestate.Changes
}

// Partition is a part of a Cut. It lacks the commits since the base until ApplyCommits.
type Partition struct {
	*lsm.Partition
	Range   *cluster.Range
	image   *image
	commits []nodestate.Changes
	// ingests holds those of all partitions.
	ingests []ingest
}

// image is the contents of a range at some time.
type image struct {
	*lsm.Image
	// The image has every commit with a proposal up to timestamp, except those that were prepared in a checkpoint of checkpointNode.
	timestamp      hlc.Timestamp
	checkpointNode uint64
}

// ApplyCommits completes the rows of p. Different partitions may do so concurrently.
func (p *Partition) ApplyCommits() error {
	for _, current := range p.ingests {
		p.addCommit(current.node, current.Changes)
	}
	// The files of a commit precede its other writes.
	slices.SortStableFunc(p.commits, func(a, b nodestate.Changes) int {
		return cmp.Or(cmp.Compare(a.Commit, b.Commit), cmp.Compare(len(b.Ingests), len(a.Ingests)))
	})
	state := nodestate.NewState(0, nil)
	state.Insert(&nodestate.Owned{Partition: p.Partition, Range: p.Range}, 0)
	for index := range p.commits {
		if err := state.ApplyChanges(&p.commits[index]); err != nil {
			return err
		}
	}
	p.commits, p.ingests = nil, nil
	return nil
}

// addCommit skips a commit that the image has.
func (p *Partition) addCommit(node uint64, commit nodestate.Changes) {
	if commit.Proposal > p.image.timestamp || node == p.image.checkpointNode {
		p.commits = append(p.commits, commit)
	}
}

// GetCommitBytes returns the size of the writes that ApplyCommits will add.
func (p *Partition) GetCommitBytes() (byteCount int) {
	for _, commit := range p.commits {
		byteCount += len(commit.Writes)
	}
	return byteCount
}

func (c *Cut) findIndex(route []byte) int {
	return sort.Search(len(c.Partitions), func(index int) bool { return bytes.Compare(route, c.Partitions[index].Range.End) < 0 })
}

// FindPartition returns the partition that contains route.
func (c *Cut) FindPartition(route []byte) *Partition { return c.Partitions[c.findIndex(route)] }

// ListOverlapping returns the partitions that have routes in span.
func (c *Cut) ListOverlapping(span keys.Span) []*Partition {
	end := sort.Search(len(c.Partitions), func(index int) bool { return bytes.Compare(span.End, c.Partitions[index].Range.Start) <= 0 })
	return c.Partitions[c.findIndex(span.Start):end]
}

func newCut(files *lsm.Store, instant hlc.Timestamp, base *cluster.State, checkpoints []*nodestate.Checkpoint, logs []*logReader) (*Cut, error) {
	var images []*image
	for index, checkpoint := range checkpoints {
		for _, owned := range checkpoint.GetPartitions() {
			images = append(images, &image{owned.Image, checkpoint.Timestamp, base.Nodes[index].Id})
		}
		for _, release := range checkpoint.GetReleases() {
			contents, err := nodestate.DecodeImage(release.Handoff)
			if err != nil {
				return nil, err
			}
			images = append(images, &image{Image: contents, timestamp: release.Handoff.Floor})
		}
	}
	c := &Cut{Instant: instant, Partitions: newPartitions(base, images, logs)}
	for _, candidate := range images {
		for _, p := range c.ListOverlapping(candidate.getSpan()) {
			p.offerImage(candidate)
		}
	}
	for _, log := range logs {
		if err := c.offerAcquiredImages(base, log); err != nil {
			return nil, err
		}
	}
	if err := c.openImages(files, base); err != nil {
		return nil, err
	}
	for _, log := range logs {
		for _, commit := range log.commits {
			if err := c.addCommit(log.node, commit); err != nil {
				return nil, fmt.Errorf("commit %d of node %d: %w", commit.Commit, log.node, err)
			}
		}
		log.commits = nil
	}
	for _, p := range c.Partitions {
		p.ingests = c.ingests
	}
	return c, nil
}

func (i *image) getSpan() keys.Span { return keys.Span{Start: i.Layout.Start, End: i.Layout.End} }

// newPartitions divides the routes at every boundary since the base. A boundary is pinned if it was at the instant.
func newPartitions(base *cluster.State, images []*image, logs []*logReader) (partitions []*Partition) {
	isPinned := map[string]bool{string(keys.AllRoutes().End): false}
	addBounds := func(span keys.Span) { isPinned[string(span.Start)], isPinned[string(span.End)] = false, false }
	for _, candidate := range images {
		addBounds(candidate.getSpan())
	}
	var entries []*Entry
	for _, log := range logs {
		entries = append(entries, log.ownershipEntries...)
	}
	slices.SortFunc(entries, func(a, b *Entry) int { return cmp.Compare(a.Stamp, b.Stamp) })
	for _, entry := range entries {
		for _, handoff := range entry.Record.Handoffs {
			addBounds(handoff.Range.Span())
		}
	}
	for _, current := range base.Ranges {
		isPinned[string(current.Start)] = current.IsPinned
	}
	for _, entry := range entries {
		if intent := entry.Record.Intent; intent != nil && intent.Outputs[0].Epoch > base.FindRange(intent.Outputs[0].Start).Epoch {
			for _, input := range intent.Inputs {
				isPinned[string(input.Start)] = false
			}
			for _, output := range intent.Outputs {
				isPinned[string(output.Start)] = output.IsPinned
			}
		}
	}
	bounds := slices.Sorted(maps.Keys(isPinned))
	for index, start := range bounds[:len(bounds)-1] {
		partitions = append(partitions, &Partition{Range: &cluster.Range{Start: []byte(start), End: []byte(bounds[index+1]), IsPinned: isPinned[start]}})
	}
	return partitions
}

func (p *Partition) offerImage(candidate *image) {
	if p.image == nil || p.image.timestamp < candidate.timestamp {
		p.image = candidate
	}
}

// offerAcquiredImages covers the ranges that base assigns to a node whose checkpoint precedes their ACQUIRE. The files of any other
// ACQUIRE are not retained.
func (c *Cut) offerAcquiredImages(base *cluster.State, log *logReader) error {
	for _, entry := range log.ownershipEntries {
		for _, handoff := range entry.Record.Handoffs {
			contents, err := nodestate.DecodeImage(handoff)
			if err != nil {
				return err
			}
			candidate := &image{Image: contents, timestamp: entry.Stamp}
			for _, p := range c.ListOverlapping(candidate.getSpan()) {
				if holder, epoch := recovery.GetHolder(base.FindRange(p.Range.Start)); holder == log.node && handoff.Range.Epoch <= epoch {
					p.offerImage(candidate)
				}
			}
		}
	}
	return nil
}

// openImages gives each partition its part of its image.
func (c *Cut) openImages(files *lsm.Store, base *cluster.State) error {
	for _, p := range c.Partitions {
		if current := base.FindRange(p.Range.Start); p.image == nil && !current.IsInitial {
			return fmt.Errorf("no checkpoint or log of cluster state version %d has range %d", base.Version, current.Id)
		} else if p.image == nil {
			p.image = &image{Image: &lsm.Image{Layout: &lsm.Descriptor{Start: p.Range.Start, End: p.Range.End}}}
		} else if p.Partition != nil {
			continue
		}
		whole, err := files.Open(p.image.Image)
		if err != nil {
			return err
		}
		parts := c.ListOverlapping(p.image.getSpan())
		var boundaries [][]byte
		for _, part := range parts[1:] {
			boundaries = append(boundaries, part.Range.Start)
		}
		for index, child := range whole.Split(boundaries) {
			if parts[index].image == p.image {
				parts[index].Partition = child
			}
		}
	}
	return nil
}

// addCommit gives each partition its part of a commit in the log of node.
func (c *Cut) addCommit(node uint64, commit nodestate.Changes) error {
	if len(commit.Ingests) > 0 {
		c.ingests = append(c.ingests, ingest{node, nodestate.Changes{Ingests: commit.Ingests, Commit: commit.Commit, Proposal: commit.Proposal}})
	}
	var write nodestate.Write
	for writes := commit.Writes; len(writes) > 0; {
		var p *Partition
		rest := writes
		for len(rest) > 0 {
			next, err := nodestate.DecodeWrite(rest, &write)
			if err != nil {
				return err
			} else if route := keys.GetRoute(write.Key); p == nil {
				p = c.FindPartition(route)
			} else if !p.Range.Span().Contains(route) {
				break
			}
			rest = next
		}
		p.addCommit(node, nodestate.Changes{Writes: writes[:len(writes)-len(rest)], Commit: commit.Commit, Proposal: commit.Proposal})
		writes = rest
	}
	return nil
}
