package session

import "time"

const (
	shedWindow = 250 * time.Millisecond
	// shedAfterWindows leaves the controller time to split the partition.
	shedAfterWindows = 4
	// The queue is cut to shedDelay's worth of work, and to no less than minShedLength.
	shedDelay     = 30 * time.Millisecond
	minShedLength = 8
	// maxRefusalsPerStart bounds the CPU time that clients cause which retry at once. Further requests wait.
	maxRefusalsPerStart = 3
)

// shedder keeps the queue of a partition short if that partition alone has overloaded its node for a while, as a hot
// row can. Its requests would otherwise hold the pooled connections that other partitions need. See journal/admission.md.
type shedder struct {
	window shedSample
	// standingCount counts the consecutive windows in which the queue stood, and had most of the node's starts.
	standingCount int
	lengthLimit   int
	refusalBudget int
}

type shedSample struct {
	start time.Time
	// nodeStartCount is that of the node at start.
	nodeStartCount, startCount int
	wasEmpty, hasRefused       bool
}

// admit reports whether a request may join a queue of length. nodeStartCount counts the starts of all partitions.
func (s *shedder) admit(now time.Time, length, nodeStartCount int) bool {
	window := &s.window
	if age := now.Sub(window.start); age >= shedWindow {
		isStanding := age < 2*shedWindow && (!window.wasEmpty || window.hasRefused)
		if s.standingCount++; !isStanding || 2*window.startCount <= nodeStartCount-window.nodeStartCount {
			s.standingCount = 0
		}
		if s.refusalBudget = 0; s.standingCount >= shedAfterWindows {
			s.refusalBudget = maxRefusalsPerStart * window.startCount
			s.lengthLimit = max(minShedLength, int(time.Duration(window.startCount)*shedDelay/age))
		}
		*window = shedSample{start: now, nodeStartCount: nodeStartCount}
	}
	window.wasEmpty = window.wasEmpty || length == 0
	if s.refusalBudget == 0 || length < s.lengthLimit {
		return true
	}
	s.refusalBudget, window.hasRefused = s.refusalBudget-1, true
	return false
}
