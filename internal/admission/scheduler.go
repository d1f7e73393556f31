package admission

import (
	"math"
	"runtime"
	"sync"
	"time"

	"spate/internal/base/fifo"
	"spate/internal/base/workers"
)

const (
	// alarmInterval is the least time between two calls of Config.ReportOverload.
	alarmInterval = 50 * time.Millisecond
	// A congested queue gets credits of its own if it has more than 1/keyCreditDivisor of the waiting tasks.
	keyCreditDivisor = 8
	maxQueuedCount   = 1 << 16
)

// Config configures a Scheduler.
type Config struct {
	Cores float64
	// MemoryBytes bounds the tasks in progress, and LockWaiterBytes those that wait for a lock.
	MemoryBytes, LockWaiterBytes int64
	// HasFreeMemory, if set, reports whether the live heap of the process leaves memory for another task.
	HasFreeMemory func() bool
	// ReportOverload is called while a queue delay exceeds TargetDelay. It must not block.
	ReportOverload func()
	// WaitForIdle returns when a processor has nothing else to run, or after about 10 ms. The default is runtime.Gosched.
	WaitForIdle func()
	// SimulateWork, if set, sleeps for the CPU time of one task in virtual time. No task starts meanwhile.
	SimulateWork func()
}

// Scheduler queues the new work of a node by key, and starts it when a processor and memory are free. Outcomes, votes,
// the log, heartbeats and handoffs do not pass through it, and never wait behind its backlog.
type Scheduler struct {
	config    Config
	createdAt time.Time

	mu sync.Mutex
	// queues also holds continuing and remote.
	queues             map[Key]*queue
	continuing, remote queue
	// woken holds the resumptions of lock waiters.
	woken          queue
	freeQueues     []*queue
	ready, blocked fifo.Queue[*queue]
	// batches has at most coreCount entries, in the order in which their queues have left ready.
	batches        []batch
	coreCount      int
	remoteStreak   int
	isSweepPending bool

	queuedCount     int
	usedBytes       int64
	largeTaskCount  int
	lockWaiterCount int64
	// nodeScopeStartCount is the part of startCount to which credits of NodeKey apply.
	startCount, nodeScopeStartCount int

	workers workers.Pool
	// burstCount counts the starts since a worker last yielded or found no task.
	burstCount       int
	isSimulatingWork bool

	preempted preemptedTasks
	long      longBacklog
	load      loadCounter
	longWork  map[Key]LongWork
	lastAlarm time.Time
}

// NewScheduler returns a scheduler without goroutines. Close ends those that it starts.
func NewScheduler(config Config) *Scheduler {
	config.MemoryBytes = max(config.MemoryBytes, minBudgetBytes)
	config.LockWaiterBytes = max(config.LockWaiterBytes, minBudgetBytes)
	if config.WaitForIdle == nil {
		config.WaitForIdle = runtime.Gosched
	}
	s := &Scheduler{config: config, createdAt: time.Now(), continuing: queue{key: ContinuingKey}, remote: queue{key: RemoteKey}}
	s.woken.key = ContinuingKey
	s.queues = map[Key]*queue{ContinuingKey: &s.continuing, RemoteKey: &s.remote}
	s.workers = workers.Pool{Mutex: &s.mu, RunWorker: s.runWorker, MaxIdleCount: math.MaxInt}
	s.coreCount = max(1, int(math.Ceil(config.Cores)))
	s.long = longBacklog{maxCount: longTasksPerCore * s.coreCount, statements: map[uint64]*longStatement{}}
	return s
}

// Close stops each worker once it is idle. Later tasks still run.
func (s *Scheduler) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.workers.Close()
}

// Submit runs or refuses the job of t. It returns the scope of the credits that the sender needs from now on, if that is
// narrower than ticket.Credit, and otherwise NoCredit.
func (t *Task) Submit(ticket Ticket) (required Scope) {
	s := t.scheduler
	s.mu.Lock()
	q := s.getQueue(ticket.Key)
	t.ticket = ticket
	t.quantumTime = 0
	t.totalTime = 0
	t.preemptedTime = 0
	t.unreportedTime = 0
	if ticket.Key < NodeKey {
		t.rangeKey = ticket.Key
	}
	if q == &s.continuing {
		t.queue = q
		q.waiting.Push(t)
		s.wakeSpare()
		s.mu.Unlock()
		return NoCredit
	}
	if !ticket.IsCounted {
		s.load.countArrivals(ticket.Key, 1)
	}
	required = s.findCongestion(q, ticket.Arrival)
	isAlarmDue := (required != NoCredit || ticket.HeldDelay > TargetDelay) && ticket.Arrival.Sub(s.lastAlarm) >= alarmInterval
	if isAlarmDue {
		s.lastAlarm = ticket.Arrival
	}
	isFull := s.queuedCount+len(s.long.held) >= min(int(s.config.MemoryBytes/queuedBytes), maxQueuedCount)
	if isFull {
		s.load.RefusedCount++
	} else if !s.holdIfLong(t) {
		s.pushTask(q, t)
	}
	s.deleteIfUnused(q)
	s.mu.Unlock()
	if isFull {
		t.job.Refuse()
	}
	if isAlarmDue {
		s.config.ReportOverload()
	}
	if required <= ticket.Credit {
		return NoCredit
	}
	return required
}

// pushTask requires s.mu.
func (s *Scheduler) pushTask(q *queue, t *Task) {
	t.queue = q
	q.waiting.Push(t)
	s.queuedCount++
	if q.state == queueEmpty {
		s.listQueue(q, t.ticket.Arrival)
	}
	s.wakeSpare()
}

// findCongestion returns the scope of the credits that the senders to q need. It requires s.mu.
func (s *Scheduler) findCongestion(q *queue, now time.Time) Scope {
	length := q.waiting.Len()
	isDelayed := length > 0 && now.Sub(q.waiting.Peek().ticket.Arrival) > TargetDelay
	isCause := q.state == queueBlocked || q == &s.remote || length >= minBatchLength && length*keyCreditDivisor > s.queuedCount
	oldest := s.findOldestReady()
	switch {
	case q.key == DescribeKey:
		return NoCredit
	case q.isPaused || isDelayed && isCause:
		return KeyCredit
	case q != &s.remote && oldest != nil && now.Sub(oldest.readyAt) > TargetDelay:
		return NodeCredit
	}
	return NoCredit
}

// Finish ends a task whose job has run. isCompleted is false if the job only redirected its request.
func (t *Task) Finish(isCompleted bool) {
	s := t.scheduler
	s.mu.Lock()
	defer s.mu.Unlock()
	q := t.queue
	if isCompleted && q != &s.remote {
		s.load.CompletedCount++
	}
	if t.isLockWaiter {
		s.lockWaiterCount--
	}
	s.long.recordFinish(t, isCompleted)
	q.runningCount--
	s.setCharge(t, 0)
	t.queue, t.isLockWaiter = nil, false
	s.deleteIfUnused(q)
	s.wakeSpare()
}

// SetPaused stops or resumes the starts for key. Its senders need credits meanwhile, and get none.
func (s *Scheduler) SetPaused(key Key, isPaused bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	q := s.getQueue(key)
	q.isPaused = isPaused
	s.deleteIfUnused(q)
	s.unblockQueues(s.blocked.Len())
	s.wakeSpare()
}
