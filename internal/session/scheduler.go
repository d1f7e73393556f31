package session

import (
	"math"
	"math/bits"
	"runtime"
	"sync"
	"time"

	"spate/internal/cluster"
	"spate/internal/fifo"
)

const (
	// alarmDelay is the queue delay at which the node reports overload, at most once per alarmInterval.
	alarmDelay    = 20 * time.Millisecond
	alarmInterval = 50 * time.Millisecond
	// maxQueueDelay is the wait after which a request is refused. A connection has one request at a time, so this also
	// bounds how often a client can retry, and the CPU time that refusals take.
	maxQueueDelay = 500 * time.Millisecond
	// A request that has waited for relocateDelay is handed back if its route has moved meanwhile.
	relocateDelay = time.Millisecond
	// minTurnLength is the least bound on the starts in one turn of a partition.
	minTurnLength = 8
	// startsPerCore is the number of requests that start before the workers yield to other goroutines.
	startsPerCore = 16
	// requestBytes estimates the stack and buffers of a request in progress.
	requestBytes = 32 << 10
	// minRunningLimit lets a node with little memory keep its cores busy while commits wait for storage.
	minRunningLimit = 256
	// queuedBytes estimates a request that waits for a worker.
	queuedBytes                    = 2 << 10
	minQueuedLimit, maxQueuedLimit = 1 << 12, 1 << 16
)

// partitionQueue holds the first requests for one range. Requests without a route share range ID 0.
type partitionQueue struct {
	rangeID      uint64
	waiting      fifo.Queue[*transaction]
	runningCount int
	shedder      shedder
	// isListed is set while the queue is in scheduler.turns.
	isListed bool
}

// scheduler admits requests and hands them to reusable workers (I12).
//
// A worker takes one request after another, so that its stack stays in the CPU's cache. While requests wait, one spare
// worker is runnable, which takes over if the others block, or runs beside them on a free core. Go's run queue thus stays
// short, and the backlog stays in the partitions' queues, where its delay is measured and partitions take turns. The log,
// heartbeats and requests in progress do not wait behind it. See journal/admission.md.
type scheduler struct {
	server       *Server
	startLimit   int
	runningLimit int
	queuedLimit  int

	mu          sync.Mutex
	partitions  map[uint64]*partitionQueue
	spareQueues []*partitionQueue
	turns       fifo.Queue[*partitionQueue]
	// turnRemaining is the number of starts that the first of turns has left, or 0 if its turn has not begun.
	turnRemaining int
	// continuing holds the requests of open transactions, which start first.
	continuing  fifo.Queue[*transaction]
	queuedCount int
	// runningCount counts the requests that have started and not ended, deferred ones included.
	runningCount int
	// startCount counts the first requests that have started.
	startCount int
	// burstCount counts the starts since a worker last yielded or found no request.
	burstCount int
	// hasSpare is set while a worker is runnable and will then look for a request.
	hasSpare  bool
	linkCount int
	// idle is a stack, so that the workers in use have warm stacks. minIdleCount is its lowest height
	// since takeLoad.
	idle         []*worker
	minIdleCount int

	completedCount, refusedCount uint64
	// delayCounts[i] counts the queue delays of i bits, in microseconds.
	delayCounts [32]uint32
	lastAlarm   time.Time
}

func newScheduler(server *Server) *scheduler {
	return &scheduler{
		server:       server,
		startLimit:   startsPerCore * max(1, int(math.Ceil(server.config.Cores))),
		runningLimit: max(minRunningLimit, int(server.config.MemoryBytes/requestBytes)),
		queuedLimit:  min(max(minQueuedLimit, int(server.config.MemoryBytes/queuedBytes)), maxQueuedLimit),
		partitions:   map[uint64]*partitionQueue{},
	}
}

// submit runs the current request of t, or refuses it. Requests of open transactions skip the queues.
func (s *scheduler) submit(t *transaction, rangeID uint64) {
	s.mu.Lock()
	if !t.request.IsFirst {
		s.continuing.Push(t)
		s.wakeSpare()
		s.mu.Unlock()
		return
	}
	partition := s.getPartition(rangeID)
	// A partition that starts no request still refuses those that have expired, one for each that arrives.
	var refused *transaction
	var delay time.Duration
	if partition.waiting.Len() > 0 {
		delay = t.arrival.Sub(partition.waiting.Peek().arrival)
	}
	isAdmitted := partition.shedder.admit(t.arrival, partition.waiting.Len(), s.startCount)
	if isAdmitted && delay > maxQueueDelay {
		refused = partition.waiting.Pop()
		s.queuedCount--
	}
	if !isAdmitted || s.queuedCount >= s.queuedLimit {
		refused = t
	} else {
		t.partition = partition
		partition.waiting.Push(t)
		s.queuedCount++
	}
	if refused != nil {
		s.refusedCount++
	}
	s.updatePartition(partition)
	s.wakeSpare()
	isAlarmDue := s.takeAlarm(t.arrival, delay)
	s.mu.Unlock()
	if refused != nil {
		refused.refuse()
	}
	if isAlarmDue {
		s.server.config.Node.ReportOverload()
	}
}

func (s *scheduler) getPartition(rangeID uint64) *partitionQueue {
	partition := s.partitions[rangeID]
	if partition == nil {
		if last := len(s.spareQueues) - 1; last >= 0 {
			partition, s.spareQueues = s.spareQueues[last], s.spareQueues[:last]
		} else {
			partition = &partitionQueue{}
		}
		*partition = partitionQueue{rangeID: rangeID, waiting: partition.waiting}
		s.partitions[rangeID] = partition
	}
	return partition
}

// updatePartition gives partition a turn if it can use one, and forgets it if it is unused. A partition
// leaves a quarter of the workers to the others, in case its requests wait for one lock.
func (s *scheduler) updatePartition(partition *partitionQueue) {
	switch {
	case partition.isListed:
	case partition.waiting.Len() > 0 && s.isBelowRunningShare(partition):
		partition.isListed = true
		s.turns.Push(partition)
	case partition.waiting.Len() == 0 && partition.runningCount == 0:
		delete(s.partitions, partition.rangeID)
		s.spareQueues = append(s.spareQueues, partition)
	}
}

func (s *scheduler) isBelowRunningShare(partition *partitionQueue) bool {
	return partition.runningCount < s.runningLimit*3/4
}

func (s *scheduler) canStart() bool {
	return s.continuing.Len() > 0 || s.turns.Len() > 0 && s.runningCount < s.runningLimit
}

// wakeSpare ensures that a worker will look for a request, if one can start.
func (s *scheduler) wakeSpare() {
	if s.hasSpare || !s.canStart() {
		return
	}
	s.hasSpare = true
	last := len(s.idle) - 1
	if last < 0 {
		w := newWorker(s.server)
		w.isSpare = true
		go w.run()
		return
	}
	s.idle[last].isSpare = true
	s.idle[last].wake <- struct{}{}
	s.idle[last], s.idle, s.minIdleCount = nil, s.idle[:last], min(s.minIdleCount, last)
}

// takeRequest waits for a request, and reports whether it may run. It returns nil if w must stop.
func (s *scheduler) takeRequest(w *worker) (_ *transaction, isAdmitted bool) {
	for {
		s.mu.Lock()
		if w.isSpare {
			w.isSpare, s.hasSpare = false, false
		}
		switch canStart := s.canStart(); {
		case canStart && s.burstCount < s.startLimit:
			t, delay := s.startNext()
			s.wakeSpare()
			s.mu.Unlock()
			if delay >= relocateDelay {
				_, t.handBack = s.server.place(t.request)
			}
			return t, t.handBack == nil && delay <= maxQueueDelay
		case canStart && !s.hasSpare:
			w.isSpare, s.hasSpare, s.burstCount = true, true, 0
			s.mu.Unlock()
			runtime.Gosched()
			continue
		case !canStart:
			s.burstCount = 0
		}
		if s.linkCount == 0 {
			s.mu.Unlock()
			return nil, false
		}
		s.idle = append(s.idle, w)
		s.mu.Unlock()
		if _, ok := <-w.wake; !ok {
			return nil, false
		}
	}
}

// startNext returns a request of an open transaction, or else one of the partition whose turn it is, and its wait.
// A turn covers the partition's whole queue, so that busy and quiet partitions wait about equally long, but no more
// requests than all other partitions have waiting, so that one partition takes at most about half of the starts from them.
func (s *scheduler) startNext() (t *transaction, delay time.Duration) {
	s.runningCount++
	s.burstCount++
	if s.continuing.Len() > 0 {
		return s.continuing.Pop(), 0
	}
	partition := s.turns.Peek()
	if length := partition.waiting.Len(); s.turnRemaining == 0 {
		s.turnRemaining = min(length, max(minTurnLength, s.queuedCount-length))
	}
	partition.runningCount++
	partition.shedder.window.startCount++
	s.startCount++
	s.queuedCount--
	t = partition.waiting.Pop()
	if s.turnRemaining--; s.turnRemaining == 0 || !s.isBelowRunningShare(partition) {
		s.turnRemaining, s.turns.Pop().isListed = 0, false
		s.updatePartition(partition)
	}
	delay = max(0, time.Since(t.arrival))
	s.delayCounts[min(bits.Len64(uint64(delay.Microseconds())), len(s.delayCounts)-1)]++
	if delay > maxQueueDelay {
		s.refusedCount++
	}
	return t, delay
}

func (s *scheduler) takeAlarm(now time.Time, delay time.Duration) bool {
	if delay < alarmDelay || now.Sub(s.lastAlarm) < alarmInterval {
		return false
	}
	s.lastAlarm = now
	return true
}

// release records the end of a started request. partition is nil unless it was a first request.
func (s *scheduler) release(partition *partitionQueue, isCompleted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.runningCount--
	if isCompleted {
		s.completedCount++
	}
	if partition != nil {
		partition.runningCount--
		s.updatePartition(partition)
	}
	s.wakeSpare()
}

func (s *scheduler) addLink() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.linkCount++
}

func (s *scheduler) removeLink() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.linkCount--; s.linkCount == 0 {
		s.stopIdleWorkers(len(s.idle))
	}
}

// stopIdleWorkers stops the count workers that have been idle longest.
func (s *scheduler) stopIdleWorkers(count int) {
	for index, w := range s.idle[:count] {
		close(w.wake)
		s.idle[index] = nil
	}
	s.idle = s.idle[count:]
	s.minIdleCount = len(s.idle)
}

func (s *scheduler) takeLoad() *cluster.RequestLoad {
	s.mu.Lock()
	defer s.mu.Unlock()
	load := &cluster.RequestLoad{CompletedCount: s.completedCount, RefusedCount: s.refusedCount}
	var total, seen uint32
	for _, count := range s.delayCounts {
		total += count
	}
	for bitCount, count := range s.delayCounts {
		if seen += count; count > 0 && seen >= total-total/10 {
			load.QueueDelayNanos = int64(time.Microsecond) << bitCount * 3 / 4 // the middle of the bucket
			break
		}
	}
	s.completedCount, s.refusedCount, s.delayCounts = 0, 0, [32]uint32{}
	s.stopIdleWorkers(s.minIdleCount / 32)
	return load
}
