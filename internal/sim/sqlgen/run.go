package sqlgen

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"spate/internal/kv/keys"
	"spate/internal/kv/tuning"
	"spate/internal/sim"
)

const (
	// Faults come in rounds of faultRoundDuration until the clients have finished, or until maxFaultDuration.
	faultRoundDuration = 4 * time.Second
	maxFaultDuration   = 20 * time.Second
	// maxAttempts bounds the attempts of a transaction after the last fault.
	maxAttempts = 100
	retryDelay  = 5 * time.Millisecond
	// flushDuration exceeds the storage requests of a checkpoint.
	flushDuration = 300 * time.Millisecond
	// maxRouteKey bounds the first key column of the routes at which faults split.
	maxRouteKey = 16
)

// Runner runs scripts.
type Runner struct {
	SkippedChecks []Check
	// Counters, unless it is nil, receives the event counts.
	Counters sim.Counters
	// ConnectReference, unless it is nil, supplies an empty database for the replay, in place of a simulated node.
	ConnectReference ConnectFunc
}

func (r *Runner) isChecked(check Check) bool { return !slices.Contains(r.SkippedChecks, check) }

func (r *Runner) incrementCounter(name string) {
	if r.Counters != nil {
		r.Counters["generated."+name]++
	}
}

// RunScript returns the first failure of script, or nil.
func (r *Runner) RunScript(t *testing.T, script *Script) (failure *Failure) {
	h, observer, options := &history{script: script}, newCommitObserver(), script.Cluster
	options.ConfigureNode, options.IsPlacementManual = observer.configureNode, script.Faults == NoFaults
	options.ObserveSessionEnd = observer.observeSessionEnd
	sim.Run(t, options, func(_ *testing.T, c *sim.Cluster) {
		observer.cluster = c
		run := &concurrentRun{history: h, cluster: c, observer: observer}
		failure = run.recordHistory()
		if r.Counters != nil {
			c.AddCounters(r.Counters)
		}
	})
	if failure != nil && h.isStarvationAllowed(failure) {
		return r.RunScript(t, script.withoutStarvation())
	}
	for _, e := range h.executions {
		r.incrementCounter("Outcome" + cmp.Or(e.end.Code, e.end.Tag, "COMMIT"))
	}
	for _, check := range script.checks {
		if failure == nil && r.isChecked(check.name) {
			failure = check.verify(h)
		}
	}
	if failure == nil {
		failure = r.replayHistory(t, h)
	}
	if failure != nil {
		failure.history = h
	}
	return failure
}

// withoutStarvation returns s without the switches under which a transaction can starve.
func (s Script) withoutStarvation() *Script {
	s.Cluster.Switches = tuning.NewSwitches(slices.DeleteFunc(s.Cluster.Switches.ListMembers(), func(member tuning.Switch) bool {
		return member == tuning.Disable(tuning.RetryLocks) || member == tuning.Disable(tuning.FixedSnapshots)
	})...)
	return &s
}

// isStarvationAllowed reports whether the switches explain failure. They do not if all writers have stopped committing.
func (h *history) isStarvationAllowed(failure *Failure) bool {
	if failure.Check != CheckProgress || h.script.Cluster.Switches == h.script.withoutStarvation().Cluster.Switches {
		return false
	}
	failedAt := failure.execution.end.ReceivedAt
	return slices.ContainsFunc(h.executions, func(e *execution) bool {
		return e.commit != nil && e.end.ReceivedAt < failedAt && e.end.ReceivedAt > failedAt-requestTimeout/2
	})
}

// concurrentRun runs the clients of a script on a cluster.
type concurrentRun struct {
	*history
	cluster  *sim.Cluster
	observer *commitObserver
	origin   time.Time

	hasFaults atomic.Bool
	// failure stops all clients.
	failure atomic.Pointer[Failure]
	// mu guards executions, lockWaits and unresolved.
	mu sync.Mutex
	// unresolved holds, by session, the transactions with an unknown outcome. They can commit after their client has left.
	unresolved map[uint32]*execution
}

func (r *concurrentRun) recordHistory() *Failure {
	r.cluster.StartProxy()
	r.cluster.StartProxy()
	random := rand.New(rand.NewPCG(r.script.Cluster.Seed, 5))
	admin := r.cluster.NewProcess("admin-client")
	if failure := r.openConnection(admin, random).runSetup(r.script); failure != nil {
		return failure
	}
	r.spreadPartitions(admin, random)

	r.origin, r.unresolved = time.Now(), map[uint32]*execution{}
	r.hasFaults.Store(true)
	var clients, faults sync.WaitGroup
	var haveClientsFinished atomic.Bool
	for index := range r.script.Clients {
		clients.Go(func() { r.runClient(index) })
	}
	faults.Go(func() { r.injectFaults(haveClientsFinished.Load) })
	clients.Wait()
	haveClientsFinished.Store(true)
	faults.Wait()
	slices.SortStableFunc(r.executions, func(a, b *execution) int { return cmp.Compare(a.startedAt, b.startedAt) })
	failure := r.failure.Load()
	if failure == nil {
		failure = r.readFinalState(admin, random)
	}
	r.resolveCommits()
	return cmp.Or(failure, r.resolveSessionEnds())
}

// resolveSessionEnds sets execution.sessionEndedAt. A session that never ended would explain every row that a later claim skips.
func (r *concurrentRun) resolveSessionEnds() (failure *Failure) {
	for sessionPID, e := range r.unresolved {
		if endedAt, hasEnded := r.observer.getSessionEnd(sessionPID); hasEnded {
			e.sessionEndedAt = endedAt.Sub(r.origin)
		} else {
			failure = newFailure(CheckProgress, e, "its session is open at the end of the run, although the client has disconnected")
		}
	}
	return failure
}

// readFinalState sets finalRows, and requires that neither a flush, a compaction nor a recovery changes them.
func (r *concurrentRun) readFinalState(admin *sim.Process, random *rand.Rand) (failure *Failure) {
	if r.script.Faults == AllFaults {
		r.cluster.KillNodes() // The final state must come from storage.
	}
	final := r.openConnection(admin, random)
	if r.finalRows, failure = final.readTables(); failure != nil {
		return failure
	} else if failure = checkIndexes(r.cluster, final); failure != nil {
		return failure
	}
	for _, step := range []struct {
		name string
		run  func()
	}{{"a flush", func() { time.Sleep(r.cluster.GetCheckpointInterval() + flushDuration) }}, {"a compaction", r.compactNodes}, {"a recovery", r.cluster.KillNodes}} {
		step.run()
		rows, failure := final.readTables()
		if failure = cmp.Or(failure, compareRows(CheckFinalState, "the state after "+step.name, r.finalRows, rows)); failure != nil {
			return failure
		}
	}
	return nil
}

func (r *concurrentRun) compactNodes() {
	for _, node := range r.cluster.ListNodes() {
		_ = node.Engine.CompactAll(node.Process.Context()) // It fails only on a node that an earlier fault has fenced.
	}
}

// resolveCommits leaves execution.commit set only where a log has the transaction's writes.
func (r *concurrentRun) resolveCommits() {
	for sessionPID, e := range r.unresolved {
		e.commit = r.observer.takeFinalAttempt(sessionPID)
	}
	r.observer.mu.Lock()
	defer r.observer.mu.Unlock()
	for _, e := range r.executions {
		if e.commit != nil && (e.commit.proposal == 0 || !e.isCommitted() && !e.hasUnknownOutcome()) {
			e.commit = nil
		}
	}
}

func (r *concurrentRun) openConnection(process *sim.Process, random *rand.Rand) *connection {
	for deadline := time.Now().Add(requestTimeout); time.Now().Before(deadline); time.Sleep(retryDelay) {
		if proxies := r.cluster.ListProxies(); len(proxies) > 0 {
			target := pickRandom(random, proxies...)
			if conn, err := process.Connect(target.Context(), target); err == nil {
				return &connection{ctx: target.Context(), conn: conn, origin: r.origin}
			}
		}
	}
	panic("sqlgen: no proxy accepted a connection within requestTimeout")
}

func (r *concurrentRun) spreadPartitions(admin *sim.Process, random *rand.Rand) {
	view, err := r.cluster.State.Refresh(admin.Context())
	if err != nil {
		panic(err) // no fault has started
	}
	var moves sync.WaitGroup
	for _, partition := range view.Ranges {
		target := pickRandom(random, r.cluster.ListNodes()...)
		// The controller may refuse a move, which leaves another valid placement.
		moves.Go(func() { _ = r.cluster.Admin.MovePartition(admin.Context(), partition.Id, target.ID) })
	}
	moves.Wait()
}

func (r *concurrentRun) injectFaults(haveClientsFinished func() bool) {
	defer r.hasFaults.Store(false)
	inject := r.cluster.InjectFaults
	switch r.script.Faults {
	case NoFaults:
		return
	case Moves:
		inject = r.cluster.InjectMoves
	case AllFaults:
	}
	for round := uint64(0); !haveClientsFinished() && time.Since(r.origin) < maxFaultDuration; round++ {
		inject(r.script.Cluster.Seed+round<<32, faultRoundDuration, r.drawRoute)
	}
}

func (r *concurrentRun) drawRoute(random *rand.Rand) []byte {
	start := pickRandom(random, r.cluster.State.GetView().Ranges...).Start
	if len(start) < keys.GroupLength || random.IntN(2) == 0 {
		return start
	}
	return keys.AppendInteger(slices.Clip(start[:keys.GroupLength]), random.Int64N(maxRouteKey))
}

func (r *concurrentRun) runClient(client int) {
	process, random := r.cluster.NewProcess("client"), rand.New(rand.NewPCG(r.script.Cluster.Seed, uint64(16+client)))
	c := r.openConnection(process, random)
	defer func() { c.close() }()
	for index := range r.script.Clients[client] {
		transaction := &r.script.Clients[client][index]
		time.Sleep(max(transaction.Delay, transaction.StartTime-time.Since(r.origin)))
		for attemptCount := 0; r.failure.Load() == nil; time.Sleep(retryDelay) {
			stallTimer := time.AfterFunc(requestTimeout-time.Second, func() { r.recordLockWaits(process) })
			e := c.runTransaction(transaction)
			stallTimer.Stop()
			e.client = client
			r.addExecution(e, c.conn.PID())
			if e.hasUnknownOutcome() || e.DisconnectDelay > 0 || c.conn.IsClosed() || e.Cleanup != "" && c.runText(e.Cleanup).Code != "" {
				c.close()
				c = r.openConnection(process, random)
			}
			if e.end.Code != serializationFailure {
				break
			} else if !r.hasFaults.Load() {
				attemptCount++
			}
			if attemptCount == maxAttempts {
				r.failure.CompareAndSwap(nil, newFailure(CheckProgress, e, "%d attempts without a fault got 40001", maxAttempts))
				break
			}
		}
	}
}

func (r *concurrentRun) recordLockWaits(process *sim.Process) {
	c := r.openConnection(process, rand.New(rand.NewPCG(0, 0)))
	defer c.close()
	waits := c.runText("SELECT node, lock_type, relation, key, waiter_pid, waiter_query, blocker_pid, blocker_query FROM spate_lock_waits")
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.lockWaits == nil {
		r.lockWaits = waits.Rows
	}
}

func (r *concurrentRun) addExecution(e *execution, sessionPID uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.executions = append(r.executions, e)
	if e.hasUnknownOutcome() {
		r.unresolved[sessionPID] = e
	} else {
		e.commit = r.observer.takeFinalAttempt(sessionPID)
	}
	for _, result := range append(slices.Clip(e.results), e.end) {
		if result.Code == requestTimedOut {
			r.failure.CompareAndSwap(nil, newFailure(CheckProgress, e, "%v", &result))
		} else if !r.isCodeAllowed(e, result.Code) {
			r.failure.CompareAndSwap(nil, newErrorFailure(e, "unexpected SQLSTATE", &result))
		}
	}
}

// isCodeAllowed rejects the errors that the replay would not notice, because it gets them too or omits their transactions.
func (r *concurrentRun) isCodeAllowed(e *execution, code string) bool {
	switch code {
	case "", serializationFailure, lockNotAvailable, queryCanceled:
		return true
	case unknownOutcome, adminShutdown:
		return r.script.Faults == AllFaults
	case connectionFailure:
		return r.script.Faults == AllFaults || e.DisconnectDelay > 0
	case "25P02", "3B001", "34000": // in a failed transaction; a savepoint or cursor that an error has prevented
		return true
	case "21000", "P0001", "42703", "42701", "42704", "42710", "42P07", "55006": // these depend on the rows or on earlier schema changes
		return true
	}
	return strings.HasPrefix(code, "23")
}
