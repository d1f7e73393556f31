// Package workers provides the goroutines that run the tasks of a queue.
//
// A worker runs one task after another, so that its stack stays in the CPU's cache. A task may block: while others wait,
// one spare worker is runnable, which then takes over, or runs beside it on a free core. Go's run queue thus stays short,
// and the backlog stays in the owner's queue, where it can be ordered and measured.
package workers

import (
	"runtime"
	"sync"
)

// Pool holds the idle workers of one queue. Every method but Serve requires Mutex.
type Pool struct {
	// Mutex also guards the owner's queue.
	Mutex sync.Locker
	// RunWorker is the body of a new goroutine. It must call Serve.
	RunWorker func()
	// MaxIdleCount bounds the idle workers.
	MaxIdleCount int

	// hasSpare is set while a worker is runnable and will then look for a task.
	hasSpare bool
	// idle is a stack, so that the workers in use have warm stacks. unusedCount is its lowest height since StopUnused.
	idle        []chan struct{}
	unusedCount int
}

// HasSpare reports whether a worker is about to look for a task.
func (p *Pool) HasSpare() bool { return p.hasSpare }

// WakeSpare ensures that a worker will look for a task. Call it whenever tasks wait and Mutex is about to be released.
func (p *Pool) WakeSpare() {
	if p.hasSpare {
		return
	}
	p.hasSpare = true
	last := len(p.idle) - 1
	if last < 0 {
		go p.RunWorker()
		return
	}
	p.idle[last] <- struct{}{}
	p.idle = p.idle[:last]
	p.unusedCount = min(p.unusedCount, last)
}

// Serve calls runTasks with Mutex held each time the worker is woken, until the worker is stopped.
func (p *Pool) Serve(runTasks func()) {
	wake := make(chan struct{}, 1)
	wake <- struct{}{}
	for range wake {
		p.Mutex.Lock()
		p.hasSpare = false
		runTasks()
		if len(p.idle) < p.MaxIdleCount {
			p.idle = append(p.idle, wake)
		} else {
			close(wake)
		}
		p.Mutex.Unlock()
	}
}

// YieldAsSpare releases Mutex while other goroutines run. It requires that the pool has no spare.
func (p *Pool) YieldAsSpare() {
	p.hasSpare = true
	p.Mutex.Unlock()
	runtime.Gosched()
	p.Mutex.Lock()
	p.hasSpare = false
}

// StopUnused stops 1/divisor of the workers that have been idle since the previous call.
func (p *Pool) StopUnused(divisor int) { p.stopIdle(p.unusedCount / divisor) }

// Close stops each worker once it is idle. Later tasks still run.
func (p *Pool) Close() {
	p.MaxIdleCount = 0
	p.stopIdle(len(p.idle))
}

func (p *Pool) stopIdle(count int) {
	for _, wake := range p.idle[:count] {
		close(wake)
	}
	p.idle = p.idle[count:]
	p.unusedCount = len(p.idle)
}
