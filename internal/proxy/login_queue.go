package proxy

import (
	"net"
	"runtime"
	"sync"

	"github.com/tidwall/btree"
)

// loginQueue bounds the CPU share of logins (I15). A login holds a slot only while it computes, never while it waits for its
// client or a node. The oldest login gets the next slot, so logins finish one after another, and few hold handshake buffers.
// See journal/decisions/login-storms.md.
type loginQueue struct {
	mu            sync.Mutex
	freeSlotCount int
	lastSequence  uint64
	// waiters is keyed by loginTask.sequence.
	waiters btree.Map[uint64, chan struct{}]
}

func newLoginQueue(slotCount int) *loginQueue { return &loginQueue{freeSlotCount: slotCount} }

// getLoginSlotCount gives logins half of the cores.
func getLoginSlotCount() int { return max(1, runtime.GOMAXPROCS(0)/2) }

// loginTask is the state of one login in a loginQueue.
type loginTask struct {
	// queue is nil once the login has ended.
	queue    *loginQueue
	sequence uint64
	granted  chan struct{}
}

// newTask returns a task that precedes all later ones.
func (q *loginQueue) newTask() *loginTask {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.lastSequence++
	return &loginTask{queue: q, sequence: q.lastSequence, granted: make(chan struct{}, 1)}
}

// startLogin waits for a slot. The caller must call endLogin.
func (q *loginQueue) startLogin() *loginTask {
	t := q.newTask()
	t.acquireSlot()
	return t
}

func (t *loginTask) endLogin() {
	t.releaseSlot()
	t.queue = nil
}

func (t *loginTask) acquireSlot() {
	q := t.queue
	q.mu.Lock()
	if q.freeSlotCount > 0 {
		q.freeSlotCount--
		q.mu.Unlock()
		return
	}
	q.waiters.Set(t.sequence, t.granted)
	q.mu.Unlock()
	<-t.granted
	runtime.Gosched() // A goroutine that a channel has woken runs before all others, those of established clients included.
}

func (t *loginTask) releaseSlot() {
	q := t.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	if _, granted, isFound := q.waiters.PopMin(); isFound {
		granted <- struct{}{}
	} else {
		q.freeSlotCount++
	}
}

// runWithoutSlot runs wait, which may block.
func (t *loginTask) runWithoutSlot(wait func()) {
	if t.queue != nil {
		t.releaseSlot()
		defer t.acquireSlot()
	}
	wait()
}

// loginConn is a client's socket whose reads and writes hold no login slot.
type loginConn struct {
	net.Conn
	task *loginTask
}

func (c loginConn) Read(buffer []byte) (byteCount int, err error) {
	c.task.runWithoutSlot(func() { byteCount, err = c.Conn.Read(buffer) })
	return byteCount, err
}

func (c loginConn) Write(data []byte) (byteCount int, err error) {
	c.task.runWithoutSlot(func() { byteCount, err = c.Conn.Write(data) })
	return byteCount, err
}
