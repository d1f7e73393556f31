package nodestate

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
)

// FindInputs returns the partitions that intent replaces, or an error if the node does not own exactly
// its inputs or the intent is malformed.
func (s *State) FindInputs(intent *cluster.Intent) (first int, inputs []*Owned, err error) {
	if len(intent.GetInputs()) == 0 || len(intent.GetOutputs()) == 0 {
		return 0, nil, errors.New("intent has no inputs or no outputs")
	}
	start, end := intent.Inputs[0].Start, intent.Inputs[len(intent.Inputs)-1].End
	if !isTiling(intent.Inputs, start, end) || !isTiling(intent.Outputs, start, end) {
		return 0, nil, fmt.Errorf("inputs and outputs of intent %d do not cover the same routes", intent.Id)
	}
	first = s.search(start)
	for offset, input := range intent.Inputs {
		if first+offset >= len(s.Partitions) || !isSameRange(s.Partitions[first+offset].Range, input) {
			return 0, nil, fmt.Errorf("node %d does not own range %d at epoch %d", s.node, input.Id, input.Epoch)
		}
	}
	return first, s.Partitions[first : first+len(intent.Inputs)], nil
}

func isSameRange(a, b *cluster.Range) bool {
	return a.Id == b.Id && a.Epoch == b.Epoch && bytes.Equal(a.Start, b.Start) && bytes.Equal(a.End, b.End)
}

func isTiling(ranges []*cluster.Range, start, end []byte) bool {
	for _, next := range ranges {
		if !bytes.Equal(next.Start, start) || next.Span().IsEmpty() {
			return false
		}
		start = next.End
	}
	return bytes.Equal(start, end)
}

// Reshape replaces the inputs of intent by its outputs, and returns those that go to other nodes. The
// caller passes them to RetainReleases.
func (s *State) Reshape(intent *cluster.Intent) ([]*Release, error) {
	first, inputs, err := s.FindInputs(intent)
	if err != nil {
		return nil, err
	}
	var acquiredAt hlc.Timestamp
	partitions := make([]*lsm.Partition, len(inputs))
	for index, input := range inputs {
		partitions[index] = input.Partition
		acquiredAt = max(acquiredAt, input.AcquiredAt)
	}
	if len(partitions) > 1 {
		partitions = []*lsm.Partition{lsm.Merge(partitions)}
	}
	if len(intent.Outputs) > 1 {
		var boundaries [][]byte
		for _, output := range intent.Outputs[1:] {
			boundaries = append(boundaries, output.Start)
		}
		partitions = partitions[0].Split(boundaries)
	}
	var kept []*Owned
	var releases []*Release
	for index, output := range intent.Outputs {
		output = output.CloneVT()
		if output.Owner == s.node {
			kept = append(kept, &Owned{Partition: partitions[index], Range: output, AcquiredAt: acquiredAt})
			continue
		}
		output.Source = s.node
		output.SourceEpoch = output.Epoch
		image := partitions[index].Export()
		encoded, _ := image.MarshalVT() // proto3 marshalling cannot fail
		releases = append(releases, &Release{
			Handoff: &cluster.Handoff{Range: output, Image: encoded}, Files: appendFiles(nil, image.Layout),
		})
	}
	s.replacePartitions(first, first+len(inputs), kept...)
	return releases, nil
}

// RetainReleases keeps releases, whose record has the given stamp, until PruneReleases drops them.
// sentFiles are protected from collection for as long.
func (s *State) RetainReleases(releases []*Release, stamp hlc.Timestamp, sentFiles []*File) {
	for _, release := range releases {
		release.Handoff.Floor = stamp
		release.Files = append(release.Files, sentFiles...)
		s.Releases[release.Handoff.Range.Epoch] = release
	}
}

// PruneReleases drops the releases that view shows to be acquired (I3).
func (s *State) PruneReleases(view *cluster.View) {
	for epoch, release := range s.Releases {
		current := view.FindRange(release.Handoff.Range.Start)
		if current.Epoch >= epoch && (current.Source != s.node || current.SourceEpoch != epoch) {
			delete(s.Releases, epoch)
		}
	}
}

// GetHandoff returns the released contents for a range whose source is this node, or nil.
func (s *State) GetHandoff(target *cluster.Range) *cluster.Handoff {
	handoff := s.Releases[target.SourceEpoch].GetHandoff()
	if handoff == nil || handoff.Range.Id != target.Id {
		return nil
	}
	return &cluster.Handoff{Range: target, Image: handoff.Image, Floor: handoff.Floor}
}

// DecodeImage returns the contents of a handoff.
func DecodeImage(handoff *cluster.Handoff) (*lsm.Image, error) {
	target := handoff.GetRange()
	if target == nil || target.Span().IsEmpty() {
		return nil, errors.New("handoff has no range")
	}
	image := &lsm.Image{}
	if len(handoff.Image) == 0 {
		image.Layout = &lsm.Descriptor{Start: target.Start, End: target.End}
	} else if err := image.UnmarshalVT(handoff.Image); err != nil {
		return nil, fmt.Errorf("decode handoff of range %d: %w", target.Id, err)
	}
	if !bytes.Equal(image.Layout.GetStart(), target.Start) || !bytes.Equal(image.Layout.GetEnd(), target.End) {
		return nil, fmt.Errorf("handoff of range %d holds other routes", target.Id)
	}
	return image, nil
}

// OpenHandoff returns the partition that a handoff describes. It does not use the state's contents, so
// it needs no exclusion.
func (s *State) OpenHandoff(handoff *cluster.Handoff) (*Owned, error) {
	image, err := DecodeImage(handoff)
	if err != nil {
		return nil, err
	}
	opened, err := s.store.Open(image)
	return &Owned{Partition: opened, Range: handoff.Range}, err
}

// CheckDisjoint returns an error if two of added overlap, or one overlaps a partition that the node owns.
// It sorts added.
func (s *State) CheckDisjoint(added []*Owned) error {
	slices.SortFunc(added, func(a, b *Owned) int { return bytes.Compare(a.Range.Start, b.Range.Start) })
	for index, owned := range added {
		span := owned.Range.Span()
		if next := s.search(span.Start); next < len(s.Partitions) && s.Partitions[next].Range.Span().Overlaps(span) ||
			index > 0 && added[index-1].Range.Span().Overlaps(span) {
			return fmt.Errorf("range %d overlaps another range of node %d", owned.Range.Id, s.node)
		}
	}
	return nil
}

// Insert adds a partition that passed CheckDisjoint and whose Acquire has the given stamp.
func (s *State) Insert(owned *Owned, stamp hlc.Timestamp) {
	owned.AcquiredAt = stamp
	index := s.search(owned.Range.Start)
	s.replacePartitions(index, index, owned)
}

func (s *State) acquire(stamp hlc.Timestamp, handoffs []*cluster.Handoff) error {
	for _, handoff := range handoffs {
		owned, err := s.OpenHandoff(handoff)
		if err == nil {
			err = s.CheckDisjoint([]*Owned{owned})
		}
		if err != nil {
			return err
		}
		s.Insert(owned, stamp)
	}
	return nil
}

func appendFiles(files []*File, descriptor *lsm.Descriptor) []*File {
	for _, id := range descriptor.ListFiles() {
		files = append(files, &File{Node: id.Node, Sequence: id.Sequence})
	}
	return files
}
