package hotrow

import (
	"cmp"
	"math"
	"slices"

	"spate/internal/check"
)

const (
	// ruleCounter: the counter fell by exactly the number of committed decrements, and not below 0.
	ruleCounter check.Rule = "counter_mismatch"
	// ruleEntry: a transaction's entry is present exactly if it committed.
	ruleEntry check.Rule = "entry_mismatch"
	// ruleFalseExhausted: the counter was 0 at some time during a request that was told so.
	ruleFalseExhausted check.Rule = "false_sold_out"
	// ruleValue: returned values are distinct, in range, and fall in real-time order.
	ruleValue check.Rule = "wrong_value"
	// ruleRead: the counter had the value that a request read at some time during that request.
	ruleRead check.Rule = "stale_read"
)

func checkHistory(config Config, records []record, state finalState) *check.Report {
	report := &check.Report{}
	isEntryPresent := make(map[int64]bool, len(state.entryIDs))
	for _, id := range state.entryIDs {
		isEntryPresent[id] = true
	}
	var acknowledged, exhausted, reads []*record
	var changes []check.CounterChange // of every decrement that may have committed
	for i := range records {
		r := &records[i]
		switch {
		case r.Outcome == check.Committed && r.Request.isExhausted:
			exhausted = append(exhausted, r)
		case r.Outcome == check.Committed:
			if r.Request.isRead {
				reads = append(reads, r)
			} else {
				acknowledged = append(acknowledged, r)
				changes = append(changes, check.CounterChange{Start: r.SentAt, End: r.DoneAt, Delta: -1})
			}
			if config.IsSpanning && !isEntryPresent[r.Request.id] {
				report.Addf(ruleEntry, "request_id=%d was acknowledged but has no entry", r.Request.id)
			}
			delete(isEntryPresent, r.Request.id)
		case r.Outcome == check.Unknown && r.Request.isRead:
			delete(isEntryPresent, r.Request.id)
		case r.Outcome == check.Unknown && (!config.IsSpanning || isEntryPresent[r.Request.id]):
			changes = append(changes, check.CounterChange{Start: r.SentAt, End: math.MaxInt64, Delta: -1})
			delete(isEntryPresent, r.Request.id)
		}
	}
	for id := range isEntryPresent {
		report.Addf(ruleEntry, "request_id=%d has an entry but did not commit", id)
	}

	lowestCount, highestCount := int64(len(acknowledged)), int64(len(changes))
	if config.IsSpanning { // the entries resolve the unknown outcomes
		lowestCount = highestCount
	}
	if count := config.Stock - state.remaining; count < lowestCount || count > highestCount || state.remaining < 0 {
		report.Addf(ruleCounter, "the counter fell by %d to %d, expected a fall of %d to %d", count, state.remaining, lowestCount, highestCount)
	}
	counter := check.NewCounter(config.Stock, changes)
	for _, r := range exhausted {
		if lowest, _ := counter.GetBounds(r.SentAt, r.DoneAt); max(lowest, state.remaining) > 0 {
			report.Addf(ruleFalseExhausted, "request_id=%d was refused while the counter was at least %d", r.Request.id, max(lowest, state.remaining))
		}
	}
	for _, r := range reads {
		if lowest, highest := counter.GetBounds(r.SentAt, r.DoneAt); r.Request.value < lowest || r.Request.value > highest {
			report.Addf(ruleRead, "request_id=%d read value=%d while the counter was in [%d, %d]", r.Request.id, r.Request.value, lowest, highest)
		}
	}
	if config.IsExact {
		checkValues(report, acknowledged, state.remaining, config.Stock)
	}
	report.Count("decrements", len(acknowledged))
	report.Count("reads", len(reads))
	report.Count("sold_out_replies", len(exhausted))
	return report
}

// checkValues checks that the returned values are in [finalValue, initialValue) and in order.
func checkValues(report *check.Report, acknowledged []*record, finalValue, initialValue int64) {
	slices.SortFunc(acknowledged, func(a, b *record) int { return cmp.Compare(a.Request.value, b.Request.value) })
	var firstDone *record // among the requests with lower values, which took effect later
	for i, r := range acknowledged {
		id, value := r.Request.id, r.Request.value
		switch {
		case value < finalValue || value >= initialValue:
			report.Addf(ruleValue, "request_id=%d got value=%d, outside [%d, %d)", id, value, finalValue, initialValue)
		case i > 0 && acknowledged[i-1].Request.value == value:
			report.Addf(ruleValue, "request_id=%d and request_id=%d both got value=%d", acknowledged[i-1].Request.id, id, value)
		case i > 0 && firstDone.DoneAt < r.SentAt:
			report.Addf(ruleValue, "request_id=%d got value=%d after request_id=%d had got value=%d", id, value, firstDone.Request.id, firstDone.Request.value)
		}
		if i == 0 || r.DoneAt < firstDone.DoneAt {
			firstDone = r
		}
	}
}
