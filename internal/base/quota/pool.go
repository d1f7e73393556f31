// Package quota shares a bounded amount of memory among the statements of a node.
package quota

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	// chunkBytes is the unit of reservations. The first chunk of each account is not counted.
	chunkBytes = 128 << 10
	// After stallDelay without a reservation or release, the holders may be waiting for their clients or for a
	// lock of a waiter. After stallTimeout, the waiters fail.
	stallDelay   = time.Second
	stallTimeout = 30 * time.Second
	// throttleDelay replaces stallDelay in a pool from NewThrottle.
	throttleDelay = 50 * time.Millisecond
	// A lock holder needs free memory once maxExemptCount older transactions overcommit the pool as lock holders.
	maxExemptCount = 2
	// A pool from NewMessageThrottle has a headroom of a quarter of its capacity, up to maxHeadroomBytes. An account uses it only while
	// it is smaller than 1/headroomDivisor of the free headroom, so stalled accounts leave headroom for smaller ones.
	maxHeadroomBytes = 16 << 20
	headroomDivisor  = 16
)

// ErrExhausted reports that the accounts which hold the pool have made no progress for stallTimeout.
var ErrExhausted = errors.New("memory pool is exhausted")

// Pool makes accounts wait while their sum exceeds its capacity. One account at a time may overcommit it, so
// that one can always finish. Callers bound each account.
type Pool struct {
	capacity int64
	// hasFreeMemory lets further accounts overcommit during a stall.
	hasFreeMemory func() bool
	stallDelay    time.Duration
	// reusesOvercommits enables stallCapacity.
	reusesOvercommits bool

	mu              sync.Mutex
	usedBytes       int64
	overcommitCount int
	activeAt        time.Time
	// freeHeadroomBytes is separate from capacity and usedBytes. Its use is no progress for the waiters.
	freeHeadroomBytes int64
	// stallCapacity is usedBytes after the last overcommit of a stall, or 0 once usedBytes is within capacity. While the process has
	// free memory, bytes that are released below it are granted without another stall.
	stallCapacity int64
	// waiters is ordered by hasPriorityOver, and then by arrival.
	waiters []*waiter
	// exemptTimes holds the TransactionTime of each account with isExempt.
	exemptTimes []time.Time
}

type waiter struct {
	account   *Account
	byteCount int64
	granted   chan struct{}
}

// Account is the reservation of one statement. The zero value is empty.
type Account struct {
	// HoldsLocks says that the accounts which hold the pool may be waiting for this one. It passes the waiters of a stalled
	// pool, and needs no free memory. Without a TransactionTime, it always goes first.
	HoldsLocks bool
	// TransactionTime is the start of the statement's transaction. An older one goes first, since younger ones may wait for its locks.
	// Until Release, it may change only directly after a failed Reserve.
	TransactionTime time.Time
	// reservedBytes includes headroomBytes.
	reservedBytes, headroomBytes int64
	canOvercommit                bool
	// isExempt is set if the account overcommits because of HoldsLocks.
	isExempt bool
}

// NewPool returns a pool of capacity bytes. hasFreeMemory reports whether the process has room for another account.
func NewPool(capacity int64, hasFreeMemory func() bool) *Pool {
	return &Pool{capacity: capacity, hasFreeMemory: hasFreeMemory, stallDelay: stallDelay}
}

// NewThrottle is NewPool for memory that accounts often hold while they wait for a lock. It spreads a burst out, so that
// hasFreeMemory sees the effect of each account, but stalled holders delay the others only briefly.
func NewThrottle(capacity int64, hasFreeMemory func() bool) *Pool {
	return &Pool{capacity: capacity, hasFreeMemory: hasFreeMemory, stallDelay: throttleDelay}
}

// NewMessageThrottle is NewThrottle for accounts that are the actual sizes of messages. Stalled holders delay no small account, and
// a large one only if it raises the sum.
func NewMessageThrottle(capacity int64, hasFreeMemory func() bool) *Pool {
	p := NewThrottle(capacity, hasFreeMemory)
	p.reusesOvercommits, p.freeHeadroomBytes = true, min(capacity/4, maxHeadroomBytes)
	return p
}

// NewBoundedThrottle is NewMessageThrottle for a process without a memory limit. It has free memory while the reservations are
// below the result of getMaxBytes.
func NewBoundedThrottle(capacity int64, getMaxBytes func() int64) *Pool {
	p := NewMessageThrottle(capacity, nil)
	p.hasFreeMemory = func() bool { return p.usedBytes < getMaxBytes() }
	return p
}

// Covers reports whether the account may use byteCount bytes without a call of Reserve.
func (a *Account) Covers(byteCount int64) bool { return byteCount <= a.reservedBytes+chunkBytes }

// IsEmpty reports whether the account takes nothing from its pool.
func (a *Account) IsEmpty() bool { return a.reservedBytes == 0 }

func (a *Account) hasPriorityOver(other *Account) bool {
	if a.HoldsLocks != other.HoldsLocks && a.TransactionTime.IsZero() {
		return a.HoldsLocks
	}
	return a.TransactionTime.Before(other.TransactionTime)
}

// Reserve grows account until it covers byteCount bytes, and tells the waiters that its owner makes progress.
func (p *Pool) Reserve(ctx context.Context, account *Account, byteCount int64) error {
	w := &waiter{account, max(0, (byteCount-1)/chunkBytes*chunkBytes-account.reservedBytes), make(chan struct{})}
	p.mu.Lock()
	switch {
	case w.byteCount == 0 || account.canOvercommit:
		p.grantMemory(w)
	case account.reservedBytes+w.byteCount < p.freeHeadroomBytes/headroomDivisor:
		account.reservedBytes += w.byteCount
		account.headroomBytes += w.byteCount
		p.freeHeadroomBytes -= w.byteCount
		close(w.granted)
	default:
		index := len(p.waiters)
		for index > 0 && account.hasPriorityOver(p.waiters[index-1].account) {
			index--
		}
		p.waiters = slices.Insert(p.waiters, index, w)
		p.grantWaiters()
	}
	p.mu.Unlock()
	checkInterval := p.stallDelay
	if account.HoldsLocks {
		checkInterval = throttleDelay
	}
	for start := time.Now(); ; {
		select {
		case <-w.granted:
			return nil
		case <-ctx.Done():
		case <-time.After(checkInterval):
		}
		if err := p.checkStall(ctx, w, start); err != nil {
			return err
		}
	}
}

// ReserveTemporarily is Reserve for a new account, which release empties. Up to twice the capacity counts as the capacity, which
// leaves the overcommit to another account.
func (p *Pool) ReserveTemporarily(ctx context.Context, byteCount int64, holdsLocks bool) (release func(), err error) {
	account := &Account{HoldsLocks: holdsLocks}
	if byteCount <= 2*p.capacity {
		byteCount = min(byteCount, p.capacity)
	}
	if err := p.Reserve(ctx, account, byteCount); err != nil {
		return nil, err
	}
	return func() { p.Release(account) }, nil
}

// checkStall returns an error after it has removed w from the waiters.
func (p *Pool) checkStall(ctx context.Context, w *waiter, start time.Time) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	index, stall := slices.Index(p.waiters, w), min(time.Since(p.activeAt), time.Since(start))
	switch {
	case index < 0:
		return nil
	case ctx.Err() != nil || stall >= stallTimeout:
		p.waiters = slices.Delete(p.waiters, index, index+1)
		p.grantWaiters()
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return ErrExhausted
	case (index == 0 || index == p.findLockHolder()) && stall >= p.stallDelay && p.hasFreeMemory():
	case index == p.findLockHolder() && p.canExempt(w.account, stall):
		w.account.isExempt = true
		p.exemptTimes = append(p.exemptTimes, w.account.TransactionTime)
	default:
		return nil
	}
	w.account.canOvercommit = true
	p.overcommitCount++
	p.waiters = slices.Delete(p.waiters, index, index+1)
	p.grantMemory(w)
	if p.reusesOvercommits {
		p.stallCapacity = p.usedBytes
	}
	p.grantWaiters()
	return nil
}

// findLockHolder returns the index of the first waiter with HoldsLocks, or -1.
func (p *Pool) findLockHolder() int {
	return slices.IndexFunc(p.waiters, func(w *waiter) bool { return w.account.HoldsLocks })
}

// canExempt reports whether the lock holder account may overcommit a pool that has made no progress for stall.
func (p *Pool) canExempt(account *Account, stall time.Duration) bool {
	if stall < stallDelay {
		return stall >= throttleDelay && len(p.exemptTimes) == 0 && p.hasFreeMemory()
	}
	olderCount := 0
	for _, transactionTime := range p.exemptTimes {
		if transactionTime.Before(account.TransactionTime) {
			olderCount++
		}
	}
	return olderCount < maxExemptCount
}

// HasWaiters reports whether an account is waiting.
func (p *Pool) HasWaiters() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.waiters) > 0
}

// IsFull reports whether a new account may have to wait.
func (p *Pool) IsFull() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.waiters) > 0 || p.usedBytes+chunkBytes >= p.capacity
}

// Release empties account.
func (p *Pool) Release(account *Account) {
	if account.reservedBytes == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.endOvercommit(account)
	p.freeHeadroomBytes += account.headroomBytes
	if pooledBytes := account.reservedBytes - account.headroomBytes; pooledBytes > 0 {
		p.usedBytes, p.activeAt = p.usedBytes-pooledBytes, time.Now()
	}
	if p.usedBytes <= p.capacity {
		p.stallCapacity = 0
	}
	*account = Account{}
	p.grantWaiters()
}

// Shrink reduces account to what covers byteCount bytes. It keeps the bytes of the headroom.
func (p *Pool) Shrink(account *Account, byteCount int64) {
	surplusBytes := account.reservedBytes - max(account.headroomBytes, byteCount/chunkBytes*chunkBytes)
	if surplusBytes <= 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	account.reservedBytes -= surplusBytes
	p.usedBytes, p.activeAt = p.usedBytes-surplusBytes, time.Now()
	if p.usedBytes <= p.capacity {
		p.stallCapacity = 0
	}
	if p.usedBytes <= p.capacity || account.reservedBytes == 0 {
		p.endOvercommit(account)
	}
	p.grantWaiters()
}

func (p *Pool) endOvercommit(account *Account) {
	if account.canOvercommit {
		p.overcommitCount--
	}
	if account.isExempt {
		index := slices.IndexFunc(p.exemptTimes, account.TransactionTime.Equal)
		p.exemptTimes = slices.Delete(p.exemptTimes, index, index+1)
	}
	account.canOvercommit, account.isExempt = false, false
}

func (p *Pool) hasCapacity(byteCount int64) bool {
	totalBytes := p.usedBytes + byteCount
	return totalBytes <= p.capacity || totalBytes <= p.stallCapacity && p.hasFreeMemory()
}

func (p *Pool) grantWaiters() {
	for len(p.waiters) > 0 {
		first := p.waiters[0]
		if !first.account.canOvercommit && !p.hasCapacity(first.byteCount) {
			if p.overcommitCount > 0 {
				return
			}
			first.account.canOvercommit, p.overcommitCount = true, 1
		}
		p.waiters = slices.Delete(p.waiters, 0, 1)
		p.grantMemory(first)
	}
}

func (p *Pool) grantMemory(w *waiter) {
	w.account.reservedBytes += w.byteCount
	p.usedBytes, p.activeAt = p.usedBytes+w.byteCount, time.Now()
	close(w.granted)
}
