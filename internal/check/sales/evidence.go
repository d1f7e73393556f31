package sales

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"spate/internal/check"
)

const maxNearbyWriteCount = 16

// nearbyWrites describes the writes that are closest in time to a request whose result violates a rule. It does that
// work only if the report keeps the violation as an example.
type nearbyWrites struct {
	requests []Request
	// indexes selects the requests that accessed the same rows as observer.
	indexes  []uint32
	observer *Request
}

func (n nearbyWrites) String() string {
	var writes []*Request
	for _, index := range n.indexes {
		if r := &n.requests[index]; r != n.observer && r.Kind.IsWrite() && r.Outcome != check.NotSent {
			writes = append(writes, r)
		}
	}
	getDistance := func(r *Request) int64 { return max(r.SentAt-n.observer.DoneAt, n.observer.SentAt-r.DoneAt) }
	slices.SortFunc(writes, func(a, b *Request) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	writeCount := len(writes)
	writes = writes[:min(writeCount, maxNearbyWriteCount)]
	slices.SortFunc(writes, func(a, b *Request) int { return cmp.Compare(a.SentAt, b.SentAt) })
	getOffset := func(unixNanos int64) time.Duration { return time.Duration(unixNanos - n.observer.SentAt) }
	var text strings.Builder
	fmt.Fprintf(&text, "\n      it took %v; the nearest %d of %d related writes, timed from its start:", getOffset(n.observer.DoneAt), len(writes), writeCount)
	for _, r := range writes {
		fmt.Fprintf(&text, "\n      %v to %v: %v", getOffset(r.SentAt), getOffset(r.DoneAt), r)
	}
	return text.String()
}

// addWrongObservationf records that the result of observer violates rule. indexes selects the requests that accessed the same rows.
func (c *Checker) addWrongObservationf(rule check.Rule, observer *Request, indexes []uint32, format string, args ...any) {
	c.report.Addf(rule, "%v %s%v", observer, fmt.Sprintf(format, args...), nearbyWrites{c.requests, indexes, observer})
}
