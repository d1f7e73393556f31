package txn

import (
	"bytes"

	"spate/internal/hlc"
	"spate/internal/keys"
)

// validate checks that the tracked reads and the catalog objects in use are the same at through as at the
// snapshot. With hlc.Max it checks them against everything committed or prepared so far.
func (p *participant) validate(through hlc.Timestamp, result *Result) blocker {
	e := p.engine
	if next := p.validateCatalog(through, result); next != (blocker{}) || result.Status != Result_OK {
		return next
	}
	if p.validateCopies(through, result); result.Status != Result_OK {
		return blocker{}
	}
	isMiss := false
	for index := range p.reads {
		tracked := &p.reads[index]
		if e.lastChange > p.snapshot {
			isComplete := p.validateRead(tracked, through, result)
			if result.Status != Result_OK {
				return blocker{}
			}
			isMiss = isMiss || !isComplete
		}
		if writer := e.findPreparedWriter(tracked.span, tracked.columns, through); writer != nil {
			return blocker{other: writer}
		}
	}
	return blocker{isMiss: isMiss}
}

// validateRead fails result if a commit changed tracked. It returns false if blocks are missing.
func (p *participant) validateRead(tracked *trackedRead, through hlc.Timestamp, result *Result) bool {
	for span := tracked.span; ; {
		owned := p.engine.state.Find(keys.GetRoute(span.Start))
		if owned == nil {
			result.fail(errMoved)
			return true
		}
		if owned.OldestSnapshot() > p.snapshot {
			result.fail(errSnapshotTooOld)
			return true
		}
		p.observedStamp = max(p.observedStamp, owned.AcquiredAt)
		part := span
		if span.End != nil {
			part = owned.ClipSpan(span)
		}
		hasChanged, ok := owned.HasChanged(p.startRead(tracked.columns), part, p.snapshot, through)
		if hasChanged {
			p.engine.Statistics.Conflicts.Add(1)
			result.fail(errConflict)
		}
		if hasChanged || !ok || bytes.Equal(part.End, span.End) {
			return ok
		}
		span.Start = part.End
	}
}
