package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/wal"
	"spate/internal/objstore"
)

const (
	// packBytes is the uncompressed size at which another pack starts.
	packBytes = 16 << 20
	// nodesPerArchiver and maxParallelSlots spread the copying over a cycle, and bound its memory.
	nodesPerArchiver = 8
	maxArchiverCount = 16
	maxParallelSlots = 4 * wal.SlotsPerSegment
	// maxReadAheadBytes bounds the read-ahead of one log whose slots are large.
	maxReadAheadBytes = 32 << 20
)

// decodeEntries returns the records of slot that change rows or ownership, without the fields that only a running cluster needs.
// They alias slot.
func decodeEntries(slot *wal.Slot) (entries []*Entry, err error) {
	for _, encoded := range slot.Records {
		record := &nodestate.Record{}
		if err := record.UnmarshalVTUnsafe(encoded.Payload); err != nil {
			return nil, fmt.Errorf("decode slot %d: %w", slot.Index, err)
		}
		record.RequestId, record.Result, record.Dependencies, record.SentFiles = nil, nil, nil, nil
		isEmpty := record.Kind <= nodestate.Record_PREPARE && len(record.Writes)+len(record.Ingests) == 0
		if !isEmpty && record.Kind != nodestate.Record_COPY_HOLDERS {
			entries = append(entries, &Entry{Stamp: encoded.Stamp, Record: record})
		}
	}
	return entries, nil
}

// archiveLogs copies every log up to its replay slot in view, and records that in index. It skips the slots that storage has lost, and
// reports them in lossErr.
func (k *Keeper) archiveLogs(ctx context.Context, index *Index, etag string, view *cluster.View) (lossErr, err error) {
	positions := maps.Collect(maps.All(index.Positions))
	for node := index.NextNodeId; node < view.NextNodeId; node++ {
		positions[node] = &LogPosition{}
	}
	// If another collector has archived a removed node, its log ends after the position that index has.
	if slices.ContainsFunc(slices.Collect(maps.Keys(positions)), func(node uint64) bool { return view.GetNode(node) == nil }) {
		if stored, err := k.Store.Head(ctx, indexName); err != nil || stored.ETag != etag {
			return nil, fmt.Errorf("verify %s: %w", indexName, cmp.Or(err, objstore.ErrPreconditionFailed))
		}
	}
	var archivers []*logArchiver
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(2+len(positions)/nodesPerArchiver, maxArchiverCount))
	for _, node := range slices.Sorted(maps.Keys(positions)) {
		archiver := &logArchiver{Keeper: k, node: node, position: positions[node], pack: &Pack{}}
		archivers = append(archivers, archiver)
		group.Go(func() error { return archiver.archiveLog(ctx, view.GetNode(node)) })
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("archive the logs: %w", err)
	}
	for _, archiver := range archivers {
		lossErr = errors.Join(lossErr, archiver.lossErr)
		index.LogBytes += archiver.logBytes
		index.IngestedFiles = appendFiles(index.IngestedFiles, slices.Values(archiver.ingestedFiles))
	}
	maps.DeleteFunc(positions, func(_ uint64, position *LogPosition) bool { return position.Slot == logEnd })
	index.Positions, index.Version, index.NextNodeId = positions, view.Version, view.NextNodeId
	return lossErr, nil
}

// logArchiver advances the position of one log.
type logArchiver struct {
	*Keeper
	node     uint64
	position *LogPosition
	// pack holds the entries from position on, of unwrittenBytes. clock is that of its last slot.
	pack           *Pack
	unwrittenBytes int
	clock          hlc.Timestamp

	logBytes      uint64
	ingestedFiles []lsm.FileID
	lossErr       error
}

// archiveLog takes nil for a removed node. Its log has no further slot, since the collector deletes none before it is archived.
func (a *logArchiver) archiveLog(ctx context.Context, node *cluster.Node) error {
	end := node.GetCheckpoint().GetReplaySlot()
	var err error
	switch {
	case node == nil:
		end = logEnd
	case node.State == cluster.NodeState_RECOVERED:
		end = logEnd
		if err = a.copySlots(ctx, node, node.EndSlot, end); err == nil {
			a.pack.Decisions, err = readDecisions(ctx, a.Store, node)
		}
	case end <= a.position.Slot:
		return nil
	default:
		// The checkpoint reflects the start of the replay slot, so it may no longer protect the files that this slot ingests.
		err = a.copySlots(ctx, node, end+1, end)
	}
	if isLost(err) {
		a.lossErr, a.position.Slot = err, end
		return nil
	}
	if err != nil || end == a.position.Slot {
		return err
	}
	return a.writePack(ctx, end)
}

func (a *logArchiver) copySlots(ctx context.Context, node *cluster.Node, readEnd, packEnd uint64) error {
	options := wal.ReadOptions{IsLegacy: !node.HasRing, MaxParallelSlots: maxParallelSlots, MaxReadAheadBytes: maxReadAheadBytes}
	return wal.Read(ctx, a.Store, a.node, a.position.Slot, readEnd, options, func(slot *wal.Slot) error {
		entries, err := decodeEntries(slot)
		for _, entry := range entries {
			a.ingestedFiles = entry.Record.AppendIngestedFiles(a.ingestedFiles)
		}
		if err != nil || slot.Index >= packEnd {
			return err
		}
		a.pack.Entries, a.clock = append(a.pack.Entries, entries...), slot.Clock
		for _, record := range slot.Records {
			a.unwrittenBytes += len(record.Payload)
		}
		if a.unwrittenBytes >= packBytes {
			return a.writePack(ctx, slot.Index+1)
		}
		return nil
	})
}

func (a *logArchiver) writePack(ctx context.Context, endSlot uint64) error {
	a.clock = max(a.clock, a.position.Clock)
	id := packID{node: a.node, firstSlot: a.position.Slot, endSlot: endSlot, minStamp: a.clock}
	if len(a.pack.Entries) > 0 {
		id.minStamp = a.pack.Entries[0].Stamp
	}
	if err := a.writeRetainedObject(ctx, id.getName(), a.pack); err != nil {
		return err
	}
	a.logBytes += uint64(a.unwrittenBytes + len(id.getName()))
	a.position.Slot, a.position.Clock = endSlot, a.clock
	a.pack, a.unwrittenBytes = &Pack{}, 0
	return nil
}
