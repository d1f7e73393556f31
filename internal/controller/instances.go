package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sync/errgroup"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
	"spate/internal/controller/provision"
)

const (
	// An instance that has not registered is overdue after twice the start time plus overdueMargin, and
	// then gets a substitute. It is stopped after twice that time, but not before minStartTimeout. Each such stop doubles
	// the timeout, up to maxStartTimeout, until a start succeeds.
	overdueMargin   = 5 * time.Second
	minStartTimeout = time.Minute
	maxStartTimeout = 16 * time.Minute
	// joinMargin is how much the start times of instances that were started together may differ.
	joinMargin = 500 * time.Millisecond
	// After an instance fails to start, the next starts wait for a delay that doubles between these bounds.
	minStartBackoff = 500 * time.Millisecond
	maxStartBackoff = 30 * time.Second
	// fencedStopDelay leaves a paused node time to wake, have its write rejected and exit by itself.
	fencedStopDelay      = time.Minute
	provisionTimeout     = 30 * time.Second
	provisionConcurrency = 16
)

// instance is what the controller knows about one running instance.
type instance struct {
	startedAt time.Time
	// isStarting is true from when the instance is seen without a node until that node is ready.
	isStarting    bool
	hasRegistered bool
	// hasMetOutage means that the age includes an outage of the provisioner or an upgrade, and so does not measure the start time.
	hasMetOutage bool
	// stopAt is when an instance whose node has been fenced may be stopped.
	stopAt time.Time
}

// instanceSet matches the provisioner's instances with the nodes of the cluster state. It gets
// everything from those two, so it also manages the instances that an earlier controller started.
type instanceSet struct {
	*leader
	random    *rand.Rand
	instances map[string]*instance
	// startTime follows slow starts at once and fast ones gradually.
	startTime           time.Duration
	isStartTimeMeasured bool
	// slowStartNanos is the next value for cluster.State.NodeStartNanos, or nil.
	slowStartNanos atomic.Pointer[int64]
	// extendedStartTimeout is 0 unless an instance has timed out since the last successful start.
	extendedStartTimeout time.Duration
	startBackoff         time.Duration
	nextStartAt          time.Time
	// startErr is the provisioner's error in the last start, or nil.
	startErr error
}

// startingInstances describes the instances that have not registered yet.
type startingInstances struct {
	// imminentCount counts those within joinMargin of the start time.
	count, overdueCount, imminentCount int
	// cancellable holds the younger ones, newest first.
	cancellable []string
}

// pendingStarts holds when the instances without a node were started, by name, as of one call of Provisioner.List.
type pendingStarts struct {
	listedAt  time.Time
	startedAt map[string]time.Time
}

// raiseStartTime belongs in the update that registers instance, because the term can end before recordStartTime has measured it.
func (l *leader) raiseStartTime(d *draft.Draft, instance string) {
	starts := l.pendingStarts.Load()
	if starts == nil || time.Since(starts.listedAt) > overdueMargin {
		return // the age may include an outage of the provisioner
	}
	if startedAt, isPending := starts.startedAt[instance]; isPending {
		if age := time.Since(startedAt); age > max(l.Policy.NodeStartTime, time.Duration(d.NodeStartNanos)) {
			d.NodeStartNanos, d.IsChanged = int64(age), true
		}
	}
}

func (s *instanceSet) getOverdueAge() time.Duration { return 2*s.startTime + overdueMargin }

func (s *instanceSet) classifyStarting(view *cluster.View) (starting startingInstances) {
	for _, node := range view.Nodes {
		if tracked := s.instances[node.Instance]; tracked != nil {
			tracked.hasRegistered = true
		}
	}
	for name, tracked := range s.instances {
		if tracked.hasRegistered {
			continue
		}
		starting.count++
		switch age := time.Since(tracked.startedAt); {
		case age >= s.getOverdueAge():
			starting.overdueCount++
			s.reportFaultyInstance(name)
		case age < s.startTime-joinMargin:
			starting.cancellable = append(starting.cancellable, name)
		case age < s.startTime+joinMargin:
			starting.imminentCount++
		}
	}
	slices.SortFunc(starting.cancellable, func(a, b string) int {
		return cmp.Or(s.instances[b].startedAt.Compare(s.instances[a].startedAt), cmp.Compare(a, b))
	})
	return starting
}

func (s *instanceSet) cancelStarts(names []string) {
	if len(names) == 0 {
		return
	}
	s.recordDecision("cancel the start of "+english.Plural(len(names), "node", ""), "the load has stopped rising")
	for _, name := range names {
		delete(s.instances, name)
	}
	s.stopInstances(names)
}

func (s *instanceSet) stopInstances(names []string) {
	if err := s.callForEach(names, s.Provisioner.Stop); err != nil {
		s.Logger.Warn("an instance could not be stopped", "error", err)
	}
}

// updateInstances stops the instances that will never register, and those whose node has been replaced.
func (s *instanceSet) updateInstances(listed []provision.Instance, view *cluster.View) {
	now := time.Now()
	nodes := map[string]*cluster.Node{}
	for _, node := range view.Nodes {
		nodes[node.Instance] = node // the newest, if an instance has restarted
	}
	previous := s.instances
	s.instances = map[string]*instance{}
	var obsolete []string
	starts := &pendingStarts{listedAt: now, startedAt: map[string]time.Time{}}
	startTimeout := max(minStartTimeout, 2*s.getOverdueAge(), s.extendedStartTimeout)
	for _, running := range listed {
		tracked, node := previous[running.Name], nodes[running.Name]
		if tracked == nil {
			tracked = &instance{startedAt: running.StartedAt, isStarting: node == nil}
			if tracked.startedAt.Before(s.Takeover.SwitchedAt) { // A staged node could not register earlier.
				tracked.startedAt, tracked.hasMetOutage = s.Takeover.SwitchedAt, true
			}
		}
		s.instances[running.Name] = tracked
		tracked.hasRegistered = tracked.hasRegistered || node != nil
		switch age := now.Sub(tracked.startedAt); {
		case node.IsLive():
			tracked.stopAt = time.Time{}
			if tracked.isStarting && s.monitor.getHealth(node.Id).isReady {
				tracked.isStarting = false
				s.startBackoff = 0
				if !tracked.hasMetOutage {
					s.recordStartTime(age)
				}
			}
		case tracked.hasRegistered:
			if s.monitor.getHealth(node.GetId()).isDrained {
				tracked.stopAt = now
			} else if tracked.stopAt.IsZero() {
				tracked.stopAt = now.Add(fencedStopDelay)
			}
			if !now.Before(tracked.stopAt) && (node == nil || node.State == cluster.NodeState_RECOVERED) {
				obsolete = append(obsolete, running.Name)
			}
		case age >= startTimeout:
			s.extendedStartTimeout = min(2*startTimeout, maxStartTimeout)
			s.recordDecision("stop instance "+running.Name, fmt.Sprintf("it has not registered after %s", age.Round(time.Second)))
			obsolete = append(obsolete, running.Name)
		case !tracked.hasMetOutage:
			starts.startedAt[running.Name] = tracked.startedAt
		}
	}
	s.pendingStarts.Store(starts)
	maps.DeleteFunc(previous, func(name string, gone *instance) bool { return s.instances[name] != nil || !gone.isStarting })
	for name := range previous {
		s.reportFaultyInstance(name)
	}
	if len(previous) > 0 {
		s.delayStarts(cmp.Or(s.startErr, fmt.Errorf("%d instances exited before they were ready; see their logs", len(previous))))
	}
	s.stopInstances(obsolete)
}

// reportFaultyInstance lets the provisioner start the next instances on other machines.
func (l *leader) reportFaultyInstance(name string) {
	if recorder, canRecord := l.Provisioner.(provision.FaultRecorder); canRecord {
		recorder.RecordFault(name)
	}
}

func (s *instanceSet) recordStartTime(measured time.Duration) {
	if s.isStartTimeMeasured && measured < s.startTime {
		measured = (3*s.startTime + measured) / 4
	}
	s.startTime = measured
	s.isStartTimeMeasured = true
	var nanos int64
	if measured > s.Policy.NodeStartTime {
		nanos = int64(measured)
	}
	s.slowStartNanos.Store(&nanos)
	s.extendedStartTimeout = 0
}

// recordOutage follows a call of Provisioner.List that failed or took over overdueMargin.
func (s *instanceSet) recordOutage() {
	for _, tracked := range s.instances {
		tracked.hasMetOutage = true
	}
}

func (s *instanceSet) delayStarts(cause error) {
	if time.Now().Before(s.nextStartAt) {
		return // more instances of the start that failed
	}
	s.startBackoff = min(max(2*s.startBackoff, minStartBackoff), maxStartBackoff)
	s.nextStartAt = time.Now().Add(s.startBackoff)
	s.recordDecision(fmt.Sprintf("start no node for %s", s.startBackoff), cause.Error())
}

// hasRegainedCapacity reports whether the cause of the last failed start has ended, as at the return of a zone.
func (s *instanceSet) hasRegainedCapacity() bool {
	reporter, canReport := s.Provisioner.(provision.CapacityReporter)
	return canReport && errors.Is(s.startErr, provision.ErrNoCapacity) && reporter.HasCapacity()
}

func (s *instanceSet) startInstances(count int, reason string) {
	if count <= 0 || time.Now().Before(s.nextStartAt) && !s.hasRegainedCapacity() {
		return
	}
	s.recordDecision("start "+english.Plural(count, "node", ""), reason)
	names := make([]string, count)
	for index := range names {
		names[index] = fmt.Sprintf("compute-%d-%08x", s.term, s.random.Uint32())
		s.instances[names[index]] = &instance{startedAt: time.Now(), isStarting: true}
	}
	// The next list lacks the instance and delays further starts.
	s.startErr = s.callForEach(names, s.Provisioner.Start)
	if s.startErr != nil {
		s.Logger.Warn("an instance could not be started", "error", s.startErr)
	}
}

// callForEach returns the first error.
func (s *instanceSet) callForEach(names []string, call func(context.Context, string) error) error {
	ctx, cancel := context.WithTimeout(s.ctx, provisionTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(provisionConcurrency)
	for _, name := range names {
		group.Go(func() error { return call(ctx, name) })
	}
	return group.Wait()
}
