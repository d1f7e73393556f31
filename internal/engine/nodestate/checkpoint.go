package nodestate

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/klauspost/compress/s2"

	"spate/internal/engine/lsm"
	"spate/internal/engine/vote"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

// NewCheckpoint captures the state. The caller fills in the timestamps and the image of each partition.
func (s *State) NewCheckpoint() *Checkpoint {
	checkpoint := &Checkpoint{
		Releases:    slices.Collect(maps.Values(s.Releases)),
		Prepared:    slices.Collect(maps.Values(s.Prepared)),
		CopyHolders: s.CopyHolders,
	}
	for _, owned := range s.Partitions {
		checkpoint.Partitions = append(checkpoint.Partitions, &OwnedImage{Range: owned.Range})
	}
	for id, decided := range s.decisions {
		checkpoint.Decisions = append(checkpoint.Decisions, &Decision{
			Coordinator: id.Coordinator, Start: id.Start,
			CommitTimestamp: decided.commit, HighestParticipant: decided.highestParticipant,
		})
	}
	return checkpoint
}

// Restore loads a checkpoint into a new state.
func (s *State) Restore(checkpoint *Checkpoint) error {
	s.CopyHolders = checkpoint.CopyHolders
	for _, owned := range checkpoint.Partitions {
		opened, err := s.store.Open(owned.Image)
		if err != nil {
			return err
		}
		s.replacePartitions(len(s.Partitions), len(s.Partitions), &Owned{Partition: opened, Range: owned.Range})
	}
	for _, release := range checkpoint.Releases {
		s.Releases[release.Handoff.Range.Epoch] = release
	}
	for _, prepared := range checkpoint.Prepared {
		s.Prepared[prepared.Record.GetTransactionID()] = prepared
	}
	for _, decided := range checkpoint.Decisions {
		id := vote.TransactionID{Coordinator: decided.Coordinator, Start: decided.Start}
		s.decisions[id] = decision{decided.CommitTimestamp, decided.HighestParticipant}
	}
	return nil
}

// WriteCheckpoint stores a checkpoint of node. If the sequence is taken, the first object stays.
func WriteCheckpoint(ctx context.Context, store objstore.Store, node, sequence uint64, checkpoint *Checkpoint) error {
	encoded, _ := checkpoint.MarshalVT() // proto3 marshalling cannot fail
	name := layout.Checkpoint.Name(node, sequence)
	existing, err := objstore.Create(ctx, store, name, layout.Wrap(name, s2.Encode(nil, encoded)))
	if existing != nil {
		return fmt.Errorf("write checkpoint %s: %w", name, objstore.ErrPreconditionFailed)
	}
	return err
}

// ReadCheckpoint loads a checkpoint of node.
func ReadCheckpoint(ctx context.Context, store objstore.Store, node, sequence uint64) (*Checkpoint, error) {
	name, checkpoint := layout.Checkpoint.Name(node, sequence), &Checkpoint{}
	data, _, err := store.Get(ctx, name)
	if err == nil {
		data, err = layout.Unwrap(name, data)
	}
	if err == nil {
		data, err = s2.Decode(nil, data)
	}
	if err == nil {
		err = checkpoint.UnmarshalVT(data)
	}
	if err != nil {
		return nil, fmt.Errorf("read checkpoint %s: %w", name, err)
	}
	return checkpoint, nil
}

// ListFiles returns the sorted files that the checkpoint refers to, with repeats.
func (c *Checkpoint) ListFiles() (files []lsm.FileID) {
	for _, owned := range c.Partitions {
		files = append(files, owned.Image.Layout.ListFiles()...)
	}
	for _, release := range c.Releases {
		files = appendFileIDs(files, release.Files)
	}
	for _, prepared := range c.Prepared {
		files = prepared.Record.AppendIngestedFiles(files)
	}
	return appendFileIDs(files, c.PendingFiles)
}

// ListFiles returns the sorted files that the record refers to, with repeats.
func (r *Record) ListFiles() ([]lsm.FileID, error) {
	files := r.AppendIngestedFiles(appendFileIDs(nil, r.SentFiles))
	for _, handoff := range r.Handoffs {
		image, err := DecodeImage(handoff)
		if err != nil {
			return nil, err
		}
		files = append(files, image.Layout.ListFiles()...)
	}
	return files, nil
}

// AppendIngestedFiles appends the files of a large write set.
func (r *Record) AppendIngestedFiles(ids []lsm.FileID) []lsm.FileID {
	for _, ingest := range r.Ingests {
		ids = append(ids, (&lsm.Descriptor{Files: ingest.Files}).ListFiles()...)
	}
	return ids
}

func appendFileIDs(ids []lsm.FileID, files []*File) []lsm.FileID {
	for _, file := range files {
		ids = append(ids, lsm.FileID{Node: file.Node, Sequence: file.Sequence})
	}
	return ids
}
