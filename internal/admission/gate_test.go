package admission

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// flowScenario is a node that starts capacity tasks per millisecond, and four senders 2 ms away, for 5 s.
type flowScenario struct {
	key      Key
	capacity int
	// distance, if not 0, replaces the 2 ms, and senderCount the four.
	distance, senderCount int
	// getArrivalCount returns the requests of each sender in one millisecond.
	getArrivalCount func(elapsed int) int

	arrivalCount, startCount, refusedCount, reportedCount int
	// The delays are the highest of the last second.
	queueDelay, heldDelay time.Duration
}

const flowDuration = 5000

func (f *flowScenario) run(t *testing.T) {
	runScript(t, func(_ *testing.T, s script) {
		gates, events, elapsed := make([]*Gate, cmp.Or(f.senderCount, 4)), map[int][]func(){}, 0
		transmit := func(receive func()) {
			arrival := elapsed + cmp.Or(f.distance, 2)
			events[arrival] = append(events[arrival], receive)
		}
		var sendProbe func(sender int)
		send := func(sender int, w *Waiter) {
			transmit(func() {
				job := &testJob{}
				job.Initialize(t.Context(), s.Scheduler, job)
				if job.Submit(Ticket{w.Key, time.Now(), w.Credit, w.HeldDelay, w.IsReported, nil, 0}) != NoCredit {
					transmit(func() {
						if gates[sender] == nil {
							gates[sender] = NewGate(f.key, time.Now())
							sendProbe(sender)
						}
					})
				}
			})
		}
		receiveGrant := func(sender int, grant Grant) {
			grant.TransitDelay = 2 * time.Duration(cmp.Or(f.distance, 2)) * time.Millisecond
			admitted, isCongested := gates[sender].ApplyGrant(grant, time.Now())
			if isCongested {
				sendProbe(sender)
			} else {
				gates[sender] = nil
			}
			for _, w := range admitted {
				send(sender, w)
			}
		}
		sendProbe = func(sender int) {
			demand, creditCount := gates[sender].TakeDemand()
			transmit(func() {
				s.CountUnsubmitted(f.key, demand.ArrivalCount, demand.RefusedCount)
				s.Probe(f.key, creditCount, func(grant Grant) { transmit(func() { receiveGrant(sender, grant) }) })
			})
		}
		for ; elapsed < flowDuration; elapsed++ {
			time.Sleep(time.Millisecond)
			for _, receive := range events[elapsed] {
				receive()
			}
			for sender, gate := range gates {
				f.addArrivals(gate, elapsed, func(w *Waiter) { send(sender, w) })
			}
			for _, task := range s.start(f.capacity) {
				f.startCount++
				if elapsed > flowDuration-1000 {
					f.queueDelay = max(f.queueDelay, time.Since(task.ticket.Arrival))
					f.heldDelay = max(f.heldDelay, task.ticket.HeldDelay)
				}
				task.Finish(true)
			}
		}
		load := s.TakeLoad()
		f.refusedCount, f.reportedCount = int(load.RefusedCount), int(load.ArrivalCount+load.RemoteArrivalCount)
	})
}

func (f *flowScenario) addArrivals(gate *Gate, elapsed int, send func(*Waiter)) {
	for range f.getArrivalCount(elapsed) {
		f.arrivalCount++
		w := &Waiter{Key: f.key}
		if f.key == NodeKey {
			w.Key = Key(f.arrivalCount % 1999)
		}
		if gate == nil || gate.Admit(w, time.Now()) == Admitted {
			send(w)
		}
	}
	if gate != nil {
		gate.TakeExpired(time.Now(), ShedNone)
	}
}

func TestCreditsKeepAnOverloadedNodeBusyAndItsQueueShort(t *testing.T) {
	for _, key := range []Key{1, NodeKey, RemoteKey} {
		for _, overloadFactor := range []int{2, 10} {
			f := flowScenario{key: key, capacity: 20, getArrivalCount: func(int) int { return 5 * overloadFactor }}
			f.run(t)
			t.Logf("%+v", f)
			assert.Greater(t, f.startCount, f.capacity*flowDuration*98/100)
			assert.LessOrEqual(t, f.queueDelay, 2*TargetDelay)
			assert.InEpsilon(t, f.arrivalCount, f.reportedCount, 0.01, "the node sees the whole demand")
		}
	}
}

func TestCreditsKeepADistantNodeBusy(t *testing.T) {
	for _, key := range []Key{1, NodeKey} {
		f := flowScenario{key: key, capacity: 20, distance: 12, senderCount: 14, getArrivalCount: func(int) int { return 2 }}
		f.run(t)
		assert.Greater(t, f.startCount, f.capacity*flowDuration*97/100)
		assert.LessOrEqual(t, f.queueDelay, 2*TargetDelay)
	}
}

func TestSheddingRefusesRetriesBeforeFirstAttempts(t *testing.T) {
	start := time.Unix(1, 0)
	gate, first, retry := NewGate(NodeKey, start), &Waiter{}, &Waiter{FirstArrival: start}
	gate.Admit(first, start)
	gate.Admit(retry, start)
	assert.Empty(t, gate.TakeExpired(start.Add(shedDelay/2), ShedAll))
	now := start.Add(shedDelay)
	assert.Empty(t, gate.TakeExpired(now, ShedNone))
	assert.Equal(t, []*Waiter{retry}, gate.TakeExpired(now, ShedRetries))
	gate.Admit(retry, now)
	admitted, _ := gate.ApplyGrant(Grant{CreditCount: 1}, now)
	assert.Equal(t, []*Waiter{first}, admitted)
	gate.Admit(first, now)
	assert.Len(t, gate.TakeExpired(now.Add(shedDelay), ShedAll), 2)
}

func TestStandingQueueOfOneRangeIsCutShort(t *testing.T) {
	f := flowScenario{key: 1, capacity: 20, getArrivalCount: func(int) int { return 15 }}
	f.run(t)
	assert.Less(t, f.heldDelay, 100*time.Millisecond)
	f = flowScenario{key: NodeKey, capacity: 20, getArrivalCount: func(int) int { return 15 }}
	f.run(t)
	assert.Greater(t, f.heldDelay, MaxDelay*9/10, "an overloaded node paces the retries of its clients")
}

func TestSheddingIsBounded(t *testing.T) {
	f := flowScenario{key: 1, capacity: 4, getArrivalCount: func(int) int { return 20 }}
	f.run(t)
	assert.Greater(t, f.heldDelay, MaxDelay*9/10, "clients that retry at once")
	f = flowScenario{key: 1, capacity: 20, getArrivalCount: func(elapsed int) int { return 500 * (1 - min(elapsed%200, 1)) }}
	f.run(t)
	assert.Zero(t, f.refusedCount, "bursts within the capacity")
}

// startLastingOverload has 2,000 connections that repeat refused requests. The node completes 1,000 requests per second.
func startLastingOverload() (runFor func(time.Duration) (timelyShare float64, maxLatency time.Duration)) {
	start := time.Unix(1, 0)
	gate, now := NewGate(NodeKey, start), start
	for range 2000 {
		gate.Admit(&Waiter{}, now)
	}
	return func(duration time.Duration) (timelyShare float64, maxLatency time.Duration) {
		for end := now.Add(duration); now.Before(end); now = now.Add(10 * time.Millisecond) {
			for _, w := range gate.TakeExpired(now, ShedNone) {
				gate.Admit(&Waiter{FirstArrival: cmp.Or(w.FirstArrival, w.arrival)}, now)
			}
			admitted, _ := gate.ApplyGrant(Grant{CreditCount: 10}, now)
			for _, w := range admitted {
				latency := now.Sub(cmp.Or(w.FirstArrival, w.arrival))
				maxLatency = max(maxLatency, latency)
				if latency <= MaxDelay {
					timelyShare += 1 / float64(duration.Milliseconds())
				}
				gate.Admit(&Waiter{}, now)
			}
		}
		return timelyShare, maxLatency
	}
}

// See journal/bugs/cluster/retries-are-late-under-lasting-overload.md.
func TestKnownBugDemotedRetriesTakeTenTimesAsLong(t *testing.T) {
	const meanLatency = 2 * time.Second
	_, maxLatency := startLastingOverload()(time.Minute)
	assert.Greater(t, maxLatency, 10*meanLatency)
}

func TestLastingOverloadFavorsFirstAttemptsAndStarvesNoRetry(t *testing.T) {
	runFor := startLastingOverload()
	_, maxLatency := runFor(lastingOverload)
	assert.Less(t, maxLatency, 2100*time.Millisecond, "a burst is served in order")
	runFor(2 * time.Second)
	timelyShare, maxLatency := runFor(time.Minute)
	assert.Greater(t, timelyShare, 0.9)
	assert.Less(t, maxLatency, 30*time.Second)
}

func TestRetryThatKeepsItsConnectionIsNotRefusedEarly(t *testing.T) {
	start := time.Unix(1, 0)
	gate := NewGate(NodeKey, start)
	gate.Admit(&Waiter{FirstArrival: start, KeepsConnection: true}, start)
	assert.Empty(t, gate.TakeExpired(start.Add(shedDelay), ShedAll))
	assert.Len(t, gate.TakeExpired(start.Add(MaxDelay), ShedAll), 1)
}

func TestLastingBacklogStaysInOrderWhileNoRetryIsRefused(t *testing.T) {
	// 700 connections repeat refused requests. The node completes 1,000 requests per second.
	start := time.Unix(1, 0)
	gate := NewGate(NodeKey, start)
	for range 700 {
		gate.Admit(&Waiter{}, start)
	}
	var maxLatency time.Duration
	for now := start; now.Sub(start) < 3*lastingOverload; now = now.Add(10 * time.Millisecond) {
		for _, w := range gate.TakeExpired(now, ShedNone) {
			gate.Admit(&Waiter{FirstArrival: cmp.Or(w.FirstArrival, w.arrival)}, now)
		}
		admitted, _ := gate.ApplyGrant(Grant{CreditCount: 10}, now)
		for _, w := range admitted {
			maxLatency = max(maxLatency, now.Sub(cmp.Or(w.FirstArrival, w.arrival)))
			gate.Admit(&Waiter{}, now)
		}
	}
	assert.Less(t, maxLatency, 750*time.Millisecond)
}

func TestSheddingDemotesOnlyRetriesThatReturnTheirConnection(t *testing.T) {
	for _, keepsConnection := range []bool{false, true} {
		now := time.Unix(100, 0)
		gate := NewGate(1, now)
		gate.Admit(&Waiter{}, now)
		now = now.Add(shedDelay)
		assert.Len(t, gate.TakeExpired(now, ShedAll), 1)
		retry := &Waiter{FirstArrival: now.Add(-shedDelay), KeepsConnection: keepsConnection}
		gate.Admit(&Waiter{}, now)
		gate.Admit(retry, now)
		admitted, _ := gate.ApplyGrant(Grant{CreditCount: 1}, now)
		assert.Equal(t, keepsConnection, admitted[0] == retry)
	}
}
