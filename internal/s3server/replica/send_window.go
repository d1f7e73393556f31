package replica

import (
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/base/priority"
)

// All connections of a node share the queue of its link, so bodies delay its pings and commits. The node therefore bounds the
// body bytes in that queue. It sends a marker to a peer after them, and the echo shows that they have left.
// See journal/decisions/storage-overload.md.
const (
	sendChunkSize = 64 << 10
	// The window grows while markers return within 1.5 times the round trip of the idle link, plus markerDelayMargin.
	minSendWindow     = 64 << 10
	maxSendWindow     = 64 << 20
	markerDelayMargin = 10 * time.Millisecond
	// minSlowMarkerCount consecutive late markers shrink the window. A busy processor delays some markers, a queue all.
	minSlowMarkerCount = 3
	// Background gets 1/backgroundShareDivisor of the bytes while other classes wait, so that flushes and repair never stop.
	backgroundShareDivisor = 8
	// Within a class, a transfer yields to later ones for the time that its size takes at orderingBytesPerSecond.
	orderingBytesPerSecond = 4 << 20
)

// maxSendDelays holds, by class, the wait for the window above which further reads are refused. 0 means never.
var maxSendDelays = [priority.ClassCount]time.Duration{priority.Read: 300 * time.Millisecond, priority.Background: 500 * time.Millisecond}

// sendWindow admits body bytes by class. Its lock follows the node's.
type sendWindow struct {
	isOverloaded [priority.ClassCount]atomic.Bool

	mu    sync.Mutex
	limit int64
	// Totals since the start: bytes that may be written, that have been, that a marker follows, and that an echo has confirmed.
	grantedBytes, writtenBytes, markedBytes, drainedBytes int64
	waiters                                               [priority.ClassCount][]*sendWaiter
	backgroundCredit                                      int64

	idleRoundTrip   time.Duration
	slowMarkerCount int
	// wasBusy is set if half of the window has been used since the last tick.
	wasBusy bool
}

type sendWaiter struct {
	ctx               context.Context
	dueAt, enqueuedAt time.Time
	size              int64
	granted           chan struct{}
}

// marker follows position bytes on the link. The peer returns it unchanged: at once if it is urgent, otherwise with its next packet.
type marker struct {
	position int64
	sentAt   time.Duration // The sender's uptime.
	isUrgent bool
}

// reserveBytes returns nil, or a channel that is closed when size bytes may be written.
func (w *sendWindow) reserveBytes(ctx context.Context, class priority.Class, dueAt time.Time, size int64) <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.grantedBytes-w.drainedBytes < w.limit {
		w.grantedBytes += size
		return nil
	}
	waiter := &sendWaiter{ctx, dueAt, time.Now(), size, make(chan struct{})}
	index, _ := slices.BinarySearchFunc(w.waiters[class], dueAt, func(other *sendWaiter, dueAt time.Time) int { return other.dueAt.Compare(dueAt) })
	w.waiters[class] = slices.Insert(w.waiters[class], index, waiter)
	return waiter.granted
}

func (w *sendWindow) wakeWaiters() {
	for w.grantedBytes-w.drainedBytes < w.limit {
		class := priority.Class(slices.IndexFunc(w.waiters[:], func(waiters []*sendWaiter) bool { return len(waiters) > 0 }))
		if class < 0 {
			return
		}
		isShared := class == priority.Read && len(w.waiters[priority.Background]) > 0
		if isShared && w.backgroundCredit > 0 {
			class = priority.Background
		}
		waiter := w.waiters[class][0]
		w.waiters[class] = w.waiters[class][1:]
		if waiter.ctx.Err() != nil {
			continue
		}
		if isShared && class == priority.Background {
			w.backgroundCredit -= (backgroundShareDivisor - 1) * waiter.size
		} else if isShared {
			w.backgroundCredit += waiter.size
		}
		w.grantedBytes += waiter.size
		close(waiter.granted)
	}
}

// recordWrite returns the position for an urgent marker, or 0 if none is due.
func (w *sendWindow) recordWrite(size int64) (position int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.writtenBytes = min(w.writtenBytes+size, w.grantedBytes)
	isFull := w.writtenBytes-w.drainedBytes >= w.limit && w.markedBytes <= w.drainedBytes
	if !isFull && w.writtenBytes-max(w.markedBytes, w.drainedBytes) < w.limit/2 {
		return 0
	}
	w.markedBytes, w.wasBusy = w.writtenBytes, true
	return w.markedBytes
}

// receiveEcho reports whether the echo confirms further bytes.
func (w *sendWindow) receiveEcho(echo marker, roundTrip time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	byteCount := min(echo.position, w.grantedBytes) - w.drainedBytes
	if byteCount <= 0 {
		return false
	}
	w.drainedBytes += byteCount
	w.writtenBytes = max(w.writtenBytes, w.drainedBytes)
	if echo.isUrgent {
		w.slowMarkerCount++
		if roundTrip <= w.idleRoundTrip*3/2+markerDelayMargin {
			w.limit, w.slowMarkerCount = min(w.limit+byteCount/2, maxSendWindow), 0
		} else if w.slowMarkerCount >= minSlowMarkerCount {
			w.limit = max(w.limit-byteCount/2, minSendWindow)
		}
	}
	w.wakeWaiters()
	return true
}

// tick returns a marker for all granted bytes, or the zero value. It replaces a lost one, and covers the writes that
// a stalled client blocks. Without a live peer the window is open.
func (w *sendWindow) tick(roundTrip time.Duration, hasLivePeer bool) (next marker) {
	w.mu.Lock()
	defer w.mu.Unlock()
	hasWaiters := false
	for class, waiters := range w.waiters {
		hasWaiters = hasWaiters || len(waiters) > 0
		oldest := time.Now().Add(-maxSendDelays[class])
		w.isOverloaded[class].Store(maxSendDelays[class] > 0 && slices.ContainsFunc(waiters, func(waiter *sendWaiter) bool {
			return waiter.enqueuedAt.Before(oldest) && waiter.ctx.Err() == nil
		}))
	}
	if !w.wasBusy && !hasWaiters || w.limit == minSendWindow {
		w.limit, w.idleRoundTrip = max(w.limit-w.limit/8, minSendWindow), roundTrip
	}
	w.wasBusy = false
	for !hasLivePeer && w.drainedBytes < w.grantedBytes {
		w.drainedBytes = w.grantedBytes
		w.wakeWaiters()
	}
	if w.drainedBytes < w.grantedBytes {
		next = marker{position: w.grantedBytes, isUrgent: hasWaiters}
	}
	return next
}

func (p *peer) sendMarker(kind uint64, m marker) {
	p.sendFrame(m.isUrgent, func(buffer []byte) []byte {
		return appendBool(appendUvarints(buffer, kind, uint64(m.position), uint64(m.sentAt)), m.isUrgent)
	})
}

func (d *decoder) readMarker() marker {
	return marker{int64(d.readUvarint()), time.Duration(d.readUvarint()), d.readBool()}
}

func (n *Node) getUptime() time.Duration { return time.Since(n.slowdown.startedAt) }

func (p *peer) receiveEcho(echo marker) {
	isFirst := p.node.sendWindow.receiveEcho(echo, p.node.getUptime()-echo.sentAt)
	if isFirst {
		p.node.markerPeer = p
	}
}

// tickSendWindow sends the tick's marker to every live replica. The first to return it gets the markers between ticks.
func (n *Node) tickSendWindow() {
	var livePeers []*peer
	for _, p := range n.peers {
		if p != nil && p.isAlive && len(p.sharedShards) > 0 {
			livePeers = append(livePeers, p)
		}
	}
	roundTrip, _, _ := n.measurePeers()
	next := n.sendWindow.tick(roundTrip, len(livePeers) > 0)
	next.sentAt = n.getUptime()
	for _, p := range livePeers {
		if n.markerPeer == nil || !n.markerPeer.isAlive {
			n.markerPeer = p
		}
		if next.position > 0 {
			p.sendMarker(frameMarker, next)
		}
	}
}

// Transfer is a body that a node sends within its window.
type Transfer struct {
	node  *Node
	ctx   context.Context
	class priority.Class
	dueAt time.Time
	// isExempt is set for the small bodies of Control and Log.
	isExempt bool
}

// NewTransfer starts a transfer of size bytes, with the class of ctx.
func (n *Node) NewTransfer(ctx context.Context, size int64) Transfer {
	class := priority.GetClass(ctx, priority.Background)
	return Transfer{n, ctx, class, time.Now().Add(time.Duration(size) * (time.Second / orderingBytesPerSecond)), class <= priority.Log && size <= sendChunkSize}
}

// sendChunk calls write once the window has room for size bytes.
func (t Transfer) sendChunk(size int, write func()) error {
	if t.isExempt {
		write()
		return nil
	}
	n := t.node
	if err := n.waitForGrant(t.ctx, n.sendWindow.reserveBytes(t.ctx, t.class, t.dueAt, int64(size))); err != nil {
		return err
	}
	write()
	if position := n.sendWindow.recordWrite(int64(size)); position > 0 {
		n.runUnderLock(func() {
			if n.markerPeer != nil {
				n.markerPeer.sendMarker(frameMarker, marker{position, n.getUptime(), true})
			}
		})
	}
	return nil
}

// Send passes data to write in chunks.
func (t Transfer) Send(data []byte, write func([]byte) (int, error)) (err error) {
	for chunk := range slices.Chunk(data, sendChunkSize) {
		if waitErr := t.sendChunk(len(chunk), func() { _, err = write(chunk) }); waitErr != nil {
			return waitErr
		} else if err != nil {
			return err
		}
	}
	return nil
}

// transferReader is a request body.
type transferReader struct {
	Transfer
	rest []byte
}

func (r *transferReader) Read(buffer []byte) (count int, err error) {
	if len(r.rest) == 0 {
		return 0, io.EOF
	}
	size := min(len(buffer), len(r.rest), sendChunkSize)
	err = r.sendChunk(size, func() { count = copy(buffer, r.rest[:size]) })
	r.rest = r.rest[count:]
	return count, err
}

// IsOverloaded reports whether a further read of class would wait too long for the link.
func (n *Node) IsOverloaded(class priority.Class) bool {
	return n.sendWindow.isOverloaded[class].Load()
}
