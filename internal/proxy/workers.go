package proxy

import (
	"sync"

	"spate/internal/base/fifo"
	"spate/internal/base/workers"
)

// maxIdleWorkers covers the clients that one slot releases from a blocking COMMIT.
const maxIdleWorkers = 1024

// task may block. A func value in its place would cost a cache miss for the closure.
type task interface{ run() }

// taskQueue starts tasks in order of submission.
type taskQueue struct {
	mu      sync.Mutex
	tasks   fifo.Queue[task]
	workers workers.Pool
}

func newTaskQueue() *taskQueue {
	q := &taskQueue{}
	q.workers = workers.Pool{Mutex: &q.mu, MaxIdleCount: maxIdleWorkers, RunWorker: func() { q.workers.Serve(q.runTasks) }}
	return q
}

func (q *taskQueue) submit(t task) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.tasks.Push(t)
	q.workers.WakeSpare()
}

// runTasks requires q.mu, and releases it meanwhile.
func (q *taskQueue) runTasks() {
	for q.tasks.Len() > 0 {
		next := q.tasks.Pop()
		if q.tasks.Len() > 0 {
			q.workers.WakeSpare()
		}
		q.mu.Unlock()
		next.run()
		q.mu.Lock()
	}
}

// close stops each worker once it is idle. Later tasks still run.
func (q *taskQueue) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.workers.Close()
}
