package proxy

import (
	"sync"

	"spate/internal/fifo"
)

// maxIdleWorkers covers the clients that one slot releases from a blocking COMMIT.
const maxIdleWorkers = 1024

// workerPool runs tasks in order of submission. A worker runs one after another, so that its stack stays in the CPU's
// cache. A task may block: while others wait, one spare worker is runnable, which then takes over, or runs beside it on
// a free core. The zero value is ready.
type workerPool struct {
	mu       sync.Mutex
	tasks    fifo.Queue[func()]
	hasSpare bool
	isClosed bool
	// idle is a stack.
	idle []chan struct{}
}

func (p *workerPool) submit(task func()) {
	p.mu.Lock()
	p.tasks.Push(task)
	p.wakeSpare()
	p.mu.Unlock()
}

func (p *workerPool) wakeSpare() {
	if p.hasSpare || p.tasks.Len() == 0 {
		return
	}
	p.hasSpare = true
	if last := len(p.idle) - 1; last >= 0 {
		p.idle[last] <- struct{}{}
		p.idle = p.idle[:last]
	} else {
		go p.runWorker()
	}
}

func (p *workerPool) runWorker() {
	wake := make(chan struct{}, 1)
	for isWoken := true; isWoken; _, isWoken = <-wake {
		p.mu.Lock()
		for p.hasSpare = false; p.tasks.Len() > 0; p.mu.Lock() {
			task := p.tasks.Pop()
			p.wakeSpare()
			p.mu.Unlock()
			task()
		}
		if p.isClosed || len(p.idle) >= maxIdleWorkers {
			p.mu.Unlock()
			return
		}
		p.idle = append(p.idle, wake)
		p.mu.Unlock()
	}
}

// close stops each worker once it is idle. Later tasks still run.
func (p *workerPool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, wake := range p.idle {
		close(wake)
	}
	p.idle, p.isClosed = nil, true
}
