// Package spinlock provides a mutex for short critical sections that thousands of goroutines enter.
package spinlock

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// spinCount polls take about 100 µs, longer than nearly every critical section.
const spinCount = 250_000

// shortSpinCount polls outlast most critical sections. They precede the call of runtime.GOMAXPROCS, which takes the scheduler's lock.
const shortSpinCount = 8_000

// Mutex spins briefly, then sleeps until the next Unlock. The zero value is unlocked.
//
// Unlike sync.Mutex it never hands the lock to a waiter. Once sync.Mutex does, every acquisition waits for the
// whole queue, and a goroutine that serves many messages, such as a connection's reader, gets one turn per
// round. See journal/decisions/mutex-convoy.md.
type Mutex struct {
	isLocked    atomic.Bool
	hasSleepers atomic.Bool

	// sleepMu orders a goroutine's decision to sleep with the broadcast that wakes it.
	sleepMu  sync.Mutex
	unlocked sync.Cond
}

// Lock acquires m.
func (m *Mutex) Lock() {
	if !m.isLocked.CompareAndSwap(false, true) {
		m.waitAndLock()
	}
}

// TryLock acquires m unless it is held, and reports whether it did.
func (m *Mutex) TryLock() bool { return m.isLocked.CompareAndSwap(false, true) }

// TryLockBriefly is TryLock that spins for a few microseconds.
func (m *Mutex) TryLockBriefly() bool { return m.TryLock() || m.poll(shortSpinCount) }

// IsLocked reports whether some goroutine holds m. It serves assertions.
func (m *Mutex) IsLocked() bool { return m.isLocked.Load() }

func (m *Mutex) waitAndLock() {
	for isAcquired := false; !isAcquired; {
		isAcquired = m.spin() || m.lockOrSleep()
	}
}

// spin tries to acquire m while its holder is likely to be running.
func (m *Mutex) spin() bool {
	return m.poll(shortSpinCount) || !m.hasSleepers.Load() && runtime.GOMAXPROCS(0) > 1 && m.poll(spinCount)
}

// poll tries attemptCount times to acquire m.
func (m *Mutex) poll(attemptCount int) bool {
	for range attemptCount / pollCost {
		if !m.isLocked.Load() && m.isLocked.CompareAndSwap(false, true) {
			return true
		}
	}
	return false
}

// lockOrSleep acquires m, or returns false after an Unlock.
func (m *Mutex) lockOrSleep() bool {
	m.sleepMu.Lock()
	defer m.sleepMu.Unlock()
	m.hasSleepers.Store(true)
	if m.isLocked.CompareAndSwap(false, true) {
		return true
	}
	if m.unlocked.L == nil {
		m.unlocked.L = &m.sleepMu
	}
	m.unlocked.Wait()
	return false
}

// Unlock releases m and wakes all sleepers, which then run in the order of Go's scheduler.
func (m *Mutex) Unlock() {
	if !m.isLocked.Swap(false) {
		panic("spinlock: Unlock of an unlocked Mutex")
	}
	if m.hasSleepers.Load() {
		m.sleepMu.Lock()
		m.hasSleepers.Store(false)
		m.sleepMu.Unlock()
		m.unlocked.Broadcast()
	}
}

// SpinWhileEqual returns once counter differs from value, or after about 10 µs.
func SpinWhileEqual(counter *atomic.Uint64, value uint64) {
	for range spinCount / 10 / pollCost {
		if counter.Load() != value {
			return
		}
	}
}
