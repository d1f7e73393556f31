package admission

import (
	"context"
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"spate/internal/base/ctxtime"
)

// oneCoreNode is a scheduler whose jobs share one processor, in virtual time.
type oneCoreNode struct {
	*Scheduler
	ctx       context.Context
	processor chan struct{}
	clients   sync.WaitGroup
}

// requestStream describes the requests of one group of clients, and collects their results.
type requestStream struct {
	text     string
	firstKey Key
	keyCount uint64
	runTime  time.Duration

	sentCount    atomic.Uint64
	mu           sync.Mutex
	latencies    []time.Duration
	refusedCount int
}

type timedJob struct {
	Task
	node        *oneCoreNode
	runTime     time.Duration
	isCompleted chan bool
}

func (j *timedJob) Refuse() { j.isCompleted <- false }

func (j *timedJob) Run() {
	for remaining := j.runTime; remaining > 0 && j.Err() == nil; remaining -= quantum {
		j.node.processor <- struct{}{}
		time.Sleep(min(remaining, quantum))
		<-j.node.processor
		if remaining > quantum {
			j.YieldAfter(quantum)
		}
	}
	j.Finish(true)
	j.isCompleted <- true
}

const loadDuration = 12 * time.Second

// runOneCoreNode returns once the clients that startClients has started have run for loadDuration.
func runOneCoreNode(t *testing.T, startClients func(*oneCoreNode)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), loadDuration)
		defer cancel()
		node := &oneCoreNode{ctx: ctx, processor: make(chan struct{}, 1)}
		node.Scheduler = NewScheduler(Config{MemoryBytes: 1 << 30, ReportOverload: func() {}, WaitForIdle: func() {
			time.Sleep(time.Nanosecond) // the resumed job takes the processor first
			node.processor <- struct{}{}
			<-node.processor
		}})
		defer node.Close()
		startClients(node)
		node.clients.Wait()
		time.Sleep(time.Minute)
		node.mu.Lock()
		defer node.mu.Unlock()
		assert.Empty(t, node.long.statements)
		assert.Zero(t, node.long.preemptedCount+node.long.statementCount)
	})
}

func (n *oneCoreNode) sendRequest(stream *requestStream) {
	job, start := &timedJob{node: n, runTime: stream.runTime, isCompleted: make(chan bool, 1)}, time.Now()
	job.Initialize(n.ctx, n.Scheduler, job)
	key := stream.firstKey + stream.sentCount.Add(1)%max(stream.keyCount, 1)
	job.Submit(Ticket{Key: key, Statement: uint64(crc32.ChecksumIEEE([]byte(stream.text))), Arrival: start})
	isCompleted := <-job.isCompleted
	stream.mu.Lock()
	defer stream.mu.Unlock()
	if !isCompleted {
		stream.refusedCount++
	} else if n.ctx.Err() == nil {
		stream.latencies = append(stream.latencies, time.Since(start))
	}
}

// startConnections sends the next request of each connection as soon as the previous one has ended.
func (n *oneCoreNode) startConnections(stream *requestStream, connectionCount int) {
	for range connectionCount {
		n.clients.Go(func() {
			for n.ctx.Err() == nil {
				n.sendRequest(stream)
			}
		})
	}
}

func (n *oneCoreNode) startArrivals(stream *requestStream, interval time.Duration) {
	n.clients.Go(func() {
		for ctxtime.Sleep(n.ctx, interval) {
			n.clients.Go(func() { n.sendRequest(stream) })
		}
	})
}

func TestOverloadOfLongStatementsIsRefused(t *testing.T) {
	for _, keyCount := range []uint64{1, 20, 1000} {
		reports := &requestStream{text: "report", keyCount: keyCount, runTime: 40 * time.Millisecond}
		runOneCoreNode(t, func(n *oneCoreNode) { n.startArrivals(reports, reports.runTime/2) })
		assert.Greater(t, len(reports.latencies), int(loadDuration/reports.runTime)*8/10, "keyCount %d", keyCount)
		assert.Less(t, slices.Max(reports.latencies[len(reports.latencies)*3/4:]), 3*time.Second, "keyCount %d", keyCount)
		assert.Positive(t, reports.refusedCount, "keyCount %d", keyCount)
	}
}

func TestReportsGetNoOtherRequestsRefused(t *testing.T) {
	for name, other := range map[string]*requestStream{
		"short statement of the same range":  {text: "lookup", runTime: quantum / 10},
		"long statement of the same range":   {text: "search", runTime: 15 * time.Millisecond},
		"same statement on another range":    {text: "report", firstKey: 1, runTime: 15 * time.Millisecond},
		"another statement on another range": {text: "search", firstKey: 1, runTime: 15 * time.Millisecond},
	} {
		reports := &requestStream{text: "report", runTime: 200 * time.Millisecond}
		runOneCoreNode(t, func(n *oneCoreNode) {
			n.startConnections(reports, 2*longTasksPerCore)
			n.startArrivals(other, 100*time.Millisecond)
		})
		assert.Zero(t, other.refusedCount, name)
		assert.Greater(t, len(other.latencies), 100, name)
	}
}

func TestMostlyShortStatementIsNotHeld(t *testing.T) {
	long, short := &requestStream{text: "sum", runTime: 100 * time.Millisecond}, &requestStream{text: "sum", runTime: quantum / 10}
	runOneCoreNode(t, func(n *oneCoreNode) {
		n.startConnections(long, 2*longTasksPerCore)
		n.startArrivals(short, 20*time.Millisecond)
	})
	assert.Zero(t, short.refusedCount+long.refusedCount)
}

func TestPoolAndBurstOfReportsAreNotRefused(t *testing.T) {
	reports := &requestStream{text: "report", runTime: 100 * time.Millisecond}
	runOneCoreNode(t, func(n *oneCoreNode) { n.startConnections(reports, 24) })
	runOneCoreNode(t, func(n *oneCoreNode) {
		for range 200 {
			n.clients.Go(func() { n.sendRequest(reports) })
		}
	})
	assert.Zero(t, reports.refusedCount)
}

func TestHeldStatementBecomesExemptOnceItsRunsAreShort(t *testing.T) {
	// No long run ends within loadDuration, so none makes room for a short one.
	long, short := &requestStream{text: "sum", runTime: loadDuration}, &requestStream{text: "sum", runTime: quantum / 10}
	runOneCoreNode(t, func(n *oneCoreNode) {
		n.startConnections(long, 2*longTasksPerCore)
		time.Sleep(2 * longBacklogDuration)
		n.clients.Go(func() { n.sendRequest(long) })
		time.Sleep(time.Millisecond)
		n.startArrivals(short, 20*time.Millisecond)
	})
	assert.LessOrEqual(t, short.refusedCount, int(sampleInterval/(20*time.Millisecond)))
	assert.Greater(t, len(short.latencies), 250)
}

// This test passes while its bug shows. See journal/bugs/cluster/short-query-refused-as-other-text.md.
func TestKnownBugOverloadOfSometimesShortStatementIsUnbounded(t *testing.T) {
	long, short := &requestStream{text: "sum", runTime: 40 * time.Millisecond}, &requestStream{text: "sum", runTime: quantum / 10}
	runOneCoreNode(t, func(n *oneCoreNode) {
		n.startArrivals(long, long.runTime/2)
		n.startArrivals(short, 100*time.Millisecond)
	})
	assert.Greater(t, slices.Max(long.latencies), 8*time.Second)
}
