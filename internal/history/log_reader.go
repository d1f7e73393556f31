package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/vote"
	"spate/internal/engine/wal"
	"spate/internal/kv/keys"
	"spate/internal/objstore"
)

var errReadEnded = errors.New("no further slot is needed")

// readDecisions returns the commits that the final checkpoint of a RECOVERED node lists.
func readDecisions(ctx context.Context, store objstore.Store, node *cluster.Node) ([]*nodestate.Decision, error) {
	final, err := nodestate.ReadCheckpoint(ctx, store, node.Id, node.Checkpoint.GetSequence())
	return final.GetDecisions(), err
}

// logReader collects what one log has committed after a checkpoint and up to an instant, from its packs and then from the log itself.
type logReader struct {
	store objstore.Store
	node  uint64
	// Transactions that write nothing within routes are omitted.
	routes  keys.Span
	instant hlc.Timestamp

	// Every record in the slots below nextSlot, or up to clock, has been visited.
	nextSlot uint64
	clock    hlc.Timestamp
	// prepared holds the transactions that may still commit up to instant.
	prepared map[vote.TransactionID]*nodestate.Prepared
	// hasUndecidedSlot means that a slot has a needed record, and is not yet certain to belong to the log.
	hasUndecidedSlot bool
	// newestClock is the highest clock of such slots.
	newestClock hlc.Timestamp
	// votes is nil unless the cut decides transactions itself. It then reads no packs, which lack votes, and accepts undecided slots as a seal would.
	votes *logVotes
	// acceptsUndecidedSlots does that without votes.
	acceptsUndecidedSlots bool

	// A read ends once readBytes, the size of the writes that it has visited, reaches maxReadBytes, unless that is 0.
	readBytes, maxReadBytes int

	commits []nodestate.Changes
	// ownershipEntries holds the ACQUIRE and RESHAPE records.
	ownershipEntries []*Entry
}

func (r *logReader) isDecided() bool {
	return len(r.prepared) == 0 && !r.hasUndecidedSlot && (r.votes == nil || len(r.votes.Prepared) == 0)
}

// listPrepared puts each transaction after its dependencies.
func (r *logReader) listPrepared() []*nodestate.Prepared {
	return slices.SortedFunc(maps.Values(r.prepared), func(a, b *nodestate.Prepared) int { return cmp.Compare(a.Proposal, b.Proposal) })
}

func (r *logReader) isComplete() bool {
	return r.nextSlot == logEnd || r.clock >= r.instant && r.isDecided() || r.maxReadBytes > 0 && r.readBytes >= r.maxReadBytes
}

// isNeeded takes a COMMIT or PREPARE record.
func (r *logReader) isNeeded(stamp hlc.Timestamp, record *nodestate.Record) bool {
	var write nodestate.Write
	var err error
	hasWrite := len(record.Ingests) > 0
	for rest := record.Writes; len(rest) > 0 && !hasWrite; {
		rest, err = nodestate.DecodeWrite(rest, &write)
		hasWrite = err != nil || r.routes.Contains(keys.GetRoute(write.Key)) // Cut.addCommit reports the error.
	}
	return hasWrite && stamp <= r.instant
}

func (r *logReader) addPrepared(prepared *nodestate.Prepared) {
	if r.isNeeded(prepared.Proposal, prepared.Record) {
		r.prepared[prepared.Record.GetTransactionID()] = prepared
	}
}

func (r *logReader) addCommit(record *nodestate.Record, commit, proposal hlc.Timestamp) {
	r.commits = append(r.commits, nodestate.Changes{Writes: record.Writes, Ingests: record.Ingests, Commit: commit, Proposal: proposal})
}

func (r *logReader) addOutcome(id vote.TransactionID, commit hlc.Timestamp) {
	if prepared := r.prepared[id]; prepared != nil && commit != 0 && commit <= r.instant {
		r.addCommit(prepared.Record, commit, prepared.Proposal)
	}
	delete(r.prepared, id)
}

func (r *logReader) addEntries(entries []*Entry) error {
	for _, entry := range entries {
		if entry.Stamp <= r.clock {
			continue
		}
		r.clock, r.readBytes = entry.Stamp, r.readBytes+len(entry.Record.Writes)
		switch record := entry.Record; record.Kind {
		case nodestate.Record_COMMIT:
			if r.isNeeded(entry.Stamp, record) {
				r.addCommit(record, entry.Stamp, entry.Stamp)
			}
		case nodestate.Record_PREPARE:
			r.addPrepared(&nodestate.Prepared{Proposal: entry.Stamp, Record: record})
		case nodestate.Record_OUTCOME:
			r.addOutcome(record.GetTransactionID(), record.CommitTimestamp)
		case nodestate.Record_ACQUIRE, nodestate.Record_RESHAPE:
			if entry.Stamp <= r.instant {
				r.ownershipEntries = append(r.ownershipEntries, entry)
			}
		default:
			return fmt.Errorf("log record has unknown kind %d: upgrade Spate", record.Kind)
		}
	}
	return nil
}

func (r *logReader) endLog(decisions []*nodestate.Decision) {
	for _, decision := range decisions {
		r.addOutcome(vote.TransactionID{Coordinator: decision.Coordinator, Start: decision.Start}, decision.CommitTimestamp)
	}
	clear(r.prepared)
	r.nextSlot = logEnd
}

// readAvailable reads until r is complete or the log has no further slot. packs must have been listed after view was read, or be nil.
func (r *logReader) readAvailable(ctx context.Context, view *cluster.View, packs []packID) error {
	r.hasUndecidedSlot = false
	for _, id := range packs {
		switch {
		case r.isComplete() || id.firstSlot > r.nextSlot || id.endSlot <= r.nextSlot:
		case id.minStamp > r.instant && r.isDecided():
			r.clock = r.instant
		default:
			if err := r.readPack(ctx, id); err != nil {
				return err
			}
		}
	}
	if r.isComplete() {
		return nil
	}
	node := view.GetNode(r.node)
	if node == nil || node.CollectedSlot > r.nextSlot {
		return fmt.Errorf("%w: no object under %s%d/ holds slot %d", objstore.ErrNotFound, packDirectory, r.node, r.nextSlot)
	}
	return r.readSlots(ctx, node)
}

func (r *logReader) readPack(ctx context.Context, id packID) error {
	pack := &Pack{}
	if _, err := readObject(ctx, r.store, id.getName(), pack); err != nil {
		return err
	} else if err := r.addEntries(pack.Entries); err != nil {
		return err
	}
	if r.nextSlot = id.endSlot; id.endSlot == logEnd {
		r.endLog(pack.Decisions)
	}
	return nil
}

func (r *logReader) readSlots(ctx context.Context, node *cluster.Node) error {
	end := uint64(wal.UnknownEnd)
	if node.State >= cluster.NodeState_SEALED {
		end = node.EndSlot
	}
	err := wal.Read(ctx, r.store, r.node, r.nextSlot, end, wal.ReadOptions{IsLegacy: !node.HasRing}, r.visitSlot)
	if errors.Is(err, errReadEnded) {
		return nil
	} else if err != nil || node.State != cluster.NodeState_RECOVERED {
		return err
	}
	decisions, err := readDecisions(ctx, r.store, node)
	if err == nil {
		r.endLog(decisions)
	}
	return err
}

func (r *logReader) visitSlot(slot *wal.Slot) error {
	entries, err := decodeEntries(slot)
	if err != nil {
		return err
	}
	if r.votes != nil {
		if err := r.votes.addSlot(slot, r.clock, r.instant); err != nil {
			return err
		}
	} else if slot.IsUndecided && !r.acceptsUndecidedSlots {
		r.newestClock = max(r.newestClock, slot.Clock)
		r.hasUndecidedSlot = r.hasUndecidedSlot || slices.ContainsFunc(entries, func(entry *Entry) bool {
			return entry.Stamp > r.clock && (r.isNeeded(entry.Stamp, entry.Record) || entry.Stamp <= r.instant && len(entry.Record.Handoffs) > 0)
		})
		return nil
	}
	if err := r.addEntries(entries); err != nil {
		return err
	}
	if r.nextSlot, r.clock = slot.Index+1, max(r.clock, slot.Clock); r.isComplete() {
		return errReadEnded
	}
	return nil
}
