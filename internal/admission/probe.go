package admission

import "time"

const (
	// grantDuration is the work that one grant to each sender adds up to. A sender asks for the next grant before it uses
	// the current one, so the queue holds up to twice as much, and does not run empty during the round trip.
	grantDuration = TargetDelay / 2
	// A probe that waits for less than minProbeDelay measures no rate.
	minProbeDelay  = grantDuration / 4
	maxCreditCount = 4096
	// A queue that is still long after a probe has waited for slowQueueDelay has few starts because they are slow.
	slowQueueDelay = 5 * TargetDelay
)

// Grant responds to a probe.
type Grant struct {
	CreditCount int
	// Delay is how long the probe has waited. Meanwhile, StartCount tasks of its key started, of NodeStartCount in all.
	Delay                      time.Duration
	StartCount, NodeStartCount int
	// TransitDelay is the rest of the probe's round trip. The sender sets it.
	TransitDelay time.Duration
}

// probe is a sender's request for credits. It waits in a queue like a task, so the node keeps no state per sender.
type probe struct {
	task Task
	// Until measureProbe, grant holds the previous credit count and the start counts at the probe's arrival.
	grant Grant
	reply func(Grant)
}

func (p *probe) Run()    { p.reply(p.grant) }
func (p *probe) Refuse() { p.reply(p.grant) }

// Probe calls reply, which must not block, once the tasks that now wait under key have started. previousCreditCount is
// that of the sender's last Grant, or 0.
func (s *Scheduler) Probe(key Key, previousCreditCount int, reply func(Grant)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	q := s.getQueue(min(key, RemoteKey))
	p := &probe{reply: reply, grant: Grant{CreditCount: previousCreditCount, StartCount: s.getStartCount(q), NodeStartCount: s.startCount}}
	p.task = Task{job: p, probe: p, ticket: Ticket{Arrival: time.Now()}}
	q.probeCount++
	if key == NodeKey {
		q = &queue{key: NodeKey} // behind an earlier probe, it would wait for less than one round
	}
	s.pushTask(q, &p.task)
}

func (s *Scheduler) getStartCount(q *queue) int {
	if q.key == NodeKey {
		return s.nodeScopeStartCount
	}
	return q.startCount
}

// measureProbe divides the rate at which q has started tasks during the wait of p among the senders. It requires s.mu.
func (s *Scheduler) measureProbe(p *probe, q *queue, delay time.Duration) {
	q = s.getQueue(q.key)
	grant := &p.grant
	grant.Delay = delay
	grant.StartCount = s.getStartCount(q) - grant.StartCount
	grant.NodeStartCount = s.startCount - grant.NodeStartCount
	// With few starts, the delay is that of the node's other work, and says nothing about the rate of this queue.
	isLimited := !s.hasMemory(q) || q.preemptedCount >= backlogCount/2 || q.usedBytes >= s.config.MemoryBytes/2
	isLimited = isLimited || delay > slowQueueDelay && q.waiting.Len() >= minBatchLength
	if delay < minProbeDelay || grant.StartCount < minBatchLength && !isLimited {
		grant.CreditCount = max(minBatchLength, 2*grant.CreditCount)
	} else {
		grant.CreditCount = int(time.Duration(grant.StartCount)*grantDuration/delay) / q.probeCount
	}
	grant.CreditCount = min(max(grant.CreditCount, 1), maxCreditCount)
	if grant.StartCount == 0 && !s.isStartable(q) {
		grant.CreditCount = 0 // the probe has expired, and so would its requests
	}
	q.probeCount--
}
