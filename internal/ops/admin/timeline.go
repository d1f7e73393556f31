package admin

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"spate/internal/controller"
)

const (
	// observationInterval bounds how much of a controller's history is lost with it.
	observationInterval = 3 * time.Second
	historyLength       = 600
	eventCount          = 200
)

// Event is a change of the cluster's health or of its active controller.
type Event struct {
	Time time.Time `json:"time"`
	Text string    `json:"text"`
}

// timeline holds what a Server has seen of all controllers, each of which knows only its own term.
type timeline struct {
	mu sync.Mutex
	// observedAt and health belong to the latest observation, and lastStatus to the latest that reached a controller.
	observedAt time.Time
	health     string
	lastStatus *controller.Status
	points     []*controller.LoadPoint
	decisions  []*controller.Decision
	events     []Event
}

func keepLast[T any](items []T, count int) []T { return items[max(len(items)-count, 0):] }

// mergeByTime returns the items of known that precede reported, followed by reported.
func mergeByTime[T interface{ GetUnixNanos() int64 }](known, reported []T) []T {
	return append(slices.DeleteFunc(slices.Clone(known), func(item T) bool {
		return len(reported) > 0 && item.GetUnixNanos() >= reported[0].GetUnixNanos()
	}), reported...)
}

func (t *timeline) record(o observation) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if o.time.Before(t.observedAt) {
		return
	}
	addEvent := func(text string) { t.events = keepLast(append(t.events, Event{o.time.UTC(), text}), eventCount) }
	health := o.getHealth().String()
	if health != t.health {
		addEvent(health)
	}
	t.observedAt, t.health = o.time, health
	if o.source == nil {
		return
	}
	if t.lastStatus != nil && t.lastStatus.Term != o.source.Term {
		addEvent(fmt.Sprintf("a controller has taken over, in term %d", o.source.Term))
	}
	for _, text := range describeFailovers(t.lastStatus, o.source) {
		addEvent(text)
	}
	t.lastStatus = o.source
	t.points = keepLast(mergeByTime(t.points, o.source.LoadHistory), historyLength)
	t.decisions = keepLast(mergeByTime(t.decisions, o.source.Decisions), eventCount)
}

// describeFailovers reports the nodes that have lost their partitions since previous, which may be nil, by a seal.
func describeFailovers(previous, current *controller.Status) (texts []string) {
	for _, before := range previous.GetNodes() {
		isPresent := slices.ContainsFunc(current.Nodes, func(node *controller.NodeStatus) bool { return node.Id == before.Id && node.PartitionCount > 0 })
		if before.PartitionCount == 0 || isPresent {
			continue
		}
		for _, decision := range current.Decisions {
			if decision.FailedNode == before.Id {
				texts = append(texts, fmt.Sprintf("node %d failed (%s); its %d partitions have new owners", before.Id, decision.Reason, before.PartitionCount))
				break
			}
		}
	}
	return texts
}

// getStatus returns the last status of a controller, with the history and the decisions of all.
func (t *timeline) getStatus() (*controller.Status, []Event) {
	t.mu.Lock()
	defer t.mu.Unlock()
	status := cmp.Or(t.lastStatus.CloneVT(), &controller.Status{})
	status.LoadHistory, status.Decisions = t.points, t.decisions
	return status, slices.Clone(t.events)
}
