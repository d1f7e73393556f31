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
	// lastLoadedRow is 0 until the events run.
	lastLoadedRow int64
	// checkedBytes is referenceQueue.addedBytes at the last check.
	checkedBytes int64
}

// Close releases the temporary file of a statement that has failed.
func (b *Batch) Close() {
	b.spill.file.close()
	b.spill, b.afterCalls = spillState{}, nil
}

// estimateEventSize returns the memory of the pending events, with the checks that earlier statements have deferred.
func (b *Batch) estimateEventSize() int64 {
	return b.references.estimateSize() + b.afterBytes + b.spill.file.getMemoryBytes() + b.host.GetDeferredChecks().estimateSize()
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

// spillEvents moves the events of the rows after previousRow up to lastRow to a new segment.
func (b *Batch) spillEvents(previousRow, lastRow int64) {
	queue, getCheckRow := &b.references, func(check *referenceCheck) int64 { return check.rowNumber }
	segment := eventSegment{
		checks:  slices.Concat(cutRows(&queue.postponed, previousRow, lastRow, getCheckRow), cutRows(&queue.checks, previousRow, lastRow, getCheckRow)),
		changes: cutRows(&queue.changes, previousRow, lastRow, func(change *parentChange) int64 { return change.rowNumber }),
		calls:   cutRows(&b.afterCalls, previousRow, lastRow, func(call *TriggerCall) int64 { return call.rowNumber }),
	}
	b.spill.file.appendSegment(segment, lastRow)
	b.afterBytes -= estimateCallSize(segment.calls...)
	queue.queued, queue.unsatisfiedCount, queue.tuples, queue.keyBuffer = nil, 0, nil, nil
	queue.addedBytes, b.spill.checkedBytes = 0, 0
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
	b.references.checks, b.references.changes, b.afterCalls = segment.checks, segment.changes, segment.calls
	b.spill.lastLoadedRow, b.afterBytes = lastRow, estimateCallSize(segment.calls...)
	return reserveEventMemory(b.host, b.estimateEventSize())
}
