package table

import (
	"slices"
	"sort"

	"spate/internal/sql/types"
)

// The events of a statement run in the order of their rows. While Batch.spill.file has segments, those up to lastLoadedRow are
// in memory and run first, the segments follow, and the other events in memory come last.

// eventCheckBytes is the growth of the queued events between two checks of their size.
const eventCheckBytes = 64 << 10

type spillState struct {
	file *eventFile
	// dueFile holds the checks of the segments whose actions have run. They wait for the actions that precede the next trigger.
	dueFile *eventFile
	// lastLoadedRow is 0 until the events run.
	lastLoadedRow int64
	// checkedBytes is referenceQueue.addedBytes at the last check.
	checkedBytes int64
}

// Close releases the temporary file of a statement that has failed.
func (b *Batch) Close() {
	b.spill.file.close()
	b.spill.dueFile.close()
	b.spill, b.afterCalls = spillState{}, nil
}

// estimateEventSize returns the memory of the pending events, with the checks that earlier statements have deferred.
func (b *Batch) estimateEventSize() int64 {
	return b.references.estimateSize() + b.afterBytes + b.spill.file.getMemoryBytes() + b.spill.dueFile.getMemoryBytes() +
		b.host.GetDeferredChecks().estimateSize()
}

// limitEventMemory must follow the queueing of events. An action may be running.
func (b *Batch) limitEventMemory() error {
	queue := &b.references
	if queue.addedBytes < b.spill.checkedBytes+eventCheckBytes {
		return nil
	}
	if err := queue.verifyRounds(); err != nil {
		return err
	}
	if options := b.host.GetSpillOptions(); options.Directories != nil && queue.addedBytes >= options.ThresholdBytes && queue.rounds.batch == nil {
		if b.spill.file == nil {
			b.spill.file = newEventFile(options)
		}
		b.spillEvents(b.spill.lastLoadedRow, max(b.spill.lastLoadedRow, b.rowCount-1)) // The current row may get further events.
	}
	b.spill.checkedBytes = queue.addedBytes
	return reserveEventMemory(b.host, b.estimateEventSize())
}

func reserveEventMemory(host Host, byteCount int64) error {
	if byteCount < types.LargeValueSize {
		return nil
	}
	return host.ReserveWriteMemory(byteCount)
}

// cutRows removes from events, and returns, those of the rows after previousRow up to lastRow.
func cutRows[T any](events *[]T, previousRow, lastRow int64, getRowNumber func(*T) int64) []T {
	all := *events
	start := sort.Search(len(all), func(index int) bool { return getRowNumber(&all[index]) > previousRow })
	end := sort.Search(len(all), func(index int) bool { return getRowNumber(&all[index]) > lastRow })
	*events = slices.Concat(all[:start], all[end:])
	return all[start:end]
}

// cutChecks is cutRows for the checks of q.
func (q *referenceQueue) cutChecks(previousRow, lastRow int64) eventSegment {
	getCheckRow := func(check *referenceCheck) int64 { return check.rowNumber }
	q.queued, q.unsatisfiedCount = nil, 0
	return eventSegment{postponed: cutRows(&q.postponed, previousRow, lastRow, getCheckRow), checks: cutRows(&q.checks, previousRow, lastRow, getCheckRow)}
}

// spillEvents moves the events of the rows after previousRow up to lastRow to a new segment.
func (b *Batch) spillEvents(previousRow, lastRow int64) {
	queue := &b.references
	segment := queue.cutChecks(previousRow, lastRow)
	segment.changes = cutRows(&queue.changes, previousRow, lastRow, func(change *parentChange) int64 { return change.rowNumber })
	segment.calls = cutRows(&b.afterCalls, previousRow, lastRow, func(call *TriggerCall) int64 { return call.rowNumber })
	b.spill.file.appendSegment(segment, lastRow)
	b.afterBytes -= estimateCallSize(segment.calls...)
	queue.tuples, queue.keyBuffer = nil, nil
	queue.addedBytes, b.spill.checkedBytes = 0, 0
}

// findNextCallRow returns the row of the next AFTER trigger, or the last row if none is pending.
func (b *Batch) findNextCallRow() (rowNumber int64, hasCall bool) {
	isLoaded := len(b.afterCalls) > 0 && b.afterCalls[0].rowNumber <= b.spill.lastLoadedRow
	if !isLoaded && !b.spill.file.isEmpty() {
		for _, header := range b.spill.file.headers {
			if header.firstCallRow > 0 {
				return header.firstCallRow, true
			}
		}
	}
	if len(b.afterCalls) > 0 {
		return b.afterCalls[0].rowNumber, true
	}
	return b.rowCount, false
}

// loadEventsUpTo loads the segment of rowNumber. It runs the actions of the earlier ones, which must have no trigger call left.
func (b *Batch) loadEventsUpTo(rowNumber int64) error {
	for b.spill.lastLoadedRow < rowNumber && !b.spill.file.isEmpty() {
		if err := b.runDueActions(b.spill.lastLoadedRow, b.hasPendingActions()); err != nil {
			return err
		}
		if due := b.references.cutChecks(0, b.spill.lastLoadedRow); len(due.postponed)+len(due.checks) > 0 {
			if b.spill.dueFile == nil {
				b.spill.dueFile = newEventFile(b.host.GetSpillOptions())
			}
			b.spill.dueFile.appendSegment(due, b.spill.lastLoadedRow)
		}
		if err := b.loadNextSegment(); err != nil {
			return err
		}
	}
	if b.spill.file.isEmpty() {
		b.spill.lastLoadedRow = b.rowCount
	}
	return nil
}

// runDueSegments runs or defers the checks of spillState.dueFile.
func (b *Batch) runDueSegments() error {
	for !b.spill.dueFile.isEmpty() {
		segment, _, err := b.spill.dueFile.takeSegment()
		if err != nil {
			return err
		}
		queue := referenceQueue{checks: segment.checks}
		if err := queue.deferChecks(b.host); err != nil {
			return err
		}
		queue.checks = slices.Insert(queue.checks, 0, segment.postponed...)
		if err := queue.runChecks(b.host, b.references.childrenMayHaveChanged); err != nil {
			return err
		}
	}
	return nil
}

// filterSpilledChecks applies deferChecks and keepOrphans once to each segment. Their results depend on the triggers and actions that
// have run, so they cannot wait until the segment is loaded.
func (b *Batch) filterSpilledChecks() error {
	if b.spill.file.isEmpty() {
		return nil
	}
	return b.spill.file.filterNewChecks(func(checks []referenceCheck) ([]referenceCheck, error) {
		queue := referenceQueue{checks: checks}
		err := queue.deferChecks(b.host)
		if err == nil {
			err = queue.keepOrphans(b.host)
		}
		return queue.checks, err
	})
}

// loadNextSegment exchanges the events in memory for the first segment. No action may be running.
func (b *Batch) loadNextSegment() error {
	if b.references.isEmpty() && len(b.afterCalls) == 0 {
		b.references.addedBytes, b.spill.checkedBytes = 0, 0
	} else {
		b.spillEvents(0, b.rowCount)
	}
	segment, lastRow, err := b.spill.file.takeSegment()
	if err != nil {
		return err
	}
	b.references.checks, b.references.postponed = segment.checks, segment.postponed
	b.references.changes, b.afterCalls = segment.changes, segment.calls
	b.spill.lastLoadedRow, b.afterBytes = lastRow, estimateCallSize(segment.calls...)
	return reserveEventMemory(b.host, b.estimateEventSize())
}
