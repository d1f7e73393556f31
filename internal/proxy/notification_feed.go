package proxy

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"spate/internal/base/collect"
	"spate/internal/protocol"
	"spate/internal/protocol/pgwire"
	"spate/internal/rpc"
	"spate/internal/sql/notify"
	"spate/internal/sql/sqlerr"
)

const (
	// maxListenerLagBytes bounds the batches that a listener has yet to deliver. All listeners share them.
	maxListenerLagBytes = 32 << 20
	// notificationOverheadBytes estimates the memory of a feedBatch or a feedMessage without its contents.
	notificationOverheadBytes = 64
	// notificationCallTimeout bounds a call for batches, after which another node is asked.
	notificationCallTimeout = 3 * time.Second
)

// notificationFeed reads the cluster's notifications while a client of the proxy listens.
type notificationFeed struct {
	router *router

	mu        sync.Mutex
	listeners map[*listener]bool
	byChannel map[notify.Channel]map[*listener]bool
	// stopReading is nil without listeners.
	stopReading context.CancelFunc
	// last is the latest batch with a message for a listener.
	last *feedBatch
	// position is that of the next batch to read. advanced, which may be nil, is closed when it changes.
	position int64
	advanced chan struct{}
}

// feedBatch holds those notifications of a batch that had a listener. It lives until all listeners have passed it.
type feedBatch struct {
	position int64
	messages []feedMessage
	// startBytes and endBytes are the sizes of all earlier batches, without and with this one.
	startBytes, endBytes int64
	next                 *feedBatch
}

type feedMessage struct {
	channel notify.Channel
	encoded []byte
}

// listener is the part of a client that the feed uses, under its mutex.
type listener struct {
	client *client
	// undelivered is the first batch with a message for the client, or nil.
	undelivered *feedBatch
	// isWaiting is set while a read deadline may interrupt the client.
	isWaiting bool
}

// callNode repeats a call, first at the node that has the notifications, until it succeeds or ctx ends.
func (f *notificationFeed) callNode(ctx context.Context, method rpc.Method, request, response rpc.Message) error {
	return f.router.callAnyNode(ctx, f.router.chooseLink(&protocol.Request{Route: notify.GetRoute()}), method, request, response)
}

// subscribe gives l the notifications of channel from some batch on: the one at position, or an earlier or later one that the feed reads next.
func (f *notificationFeed) subscribe(l *listener, channel notify.Channel, position int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	subscribers := f.byChannel[channel]
	collect.SetEntry(&subscribers, l, true)
	collect.SetEntry(&f.byChannel, channel, subscribers)
	collect.SetEntry(&f.listeners, l, true)
	if f.stopReading == nil {
		var ctx context.Context
		ctx, f.stopReading = context.WithCancel(f.router.ctx)
		f.last, f.position = &feedBatch{}, position
		go f.readBatches(ctx, position)
	}
}

// unsubscribe undoes subscribe. isLast is set if l has no other channel.
func (f *notificationFeed) unsubscribe(l *listener, channel notify.Channel, isLast bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if delete(f.byChannel[channel], l); len(f.byChannel[channel]) == 0 {
		delete(f.byChannel, channel)
	}
	if isLast {
		f.removeListener(l)
	}
}

// removeListener requires f.mu.
func (f *notificationFeed) removeListener(l *listener) {
	l.undelivered = nil
	if delete(f.listeners, l); len(f.listeners) == 0 && f.stopReading != nil {
		f.stopReading()
		f.stopReading, f.last = nil, nil
	}
}

func (f *notificationFeed) readBatches(ctx context.Context, position int64) {
	for ctx.Err() == nil {
		reply := &protocol.NotificationBatches{}
		callCtx, cancel := context.WithTimeout(ctx, notificationCallTimeout)
		err := f.callNode(callCtx, protocol.MethodAwaitNotifications, &protocol.NotificationPosition{Position: position}, reply)
		if cancel(); err == nil {
			f.distributeBatches(ctx, position, reply)
			position += int64(len(reply.Batches))
		}
	}
}

func (f *notificationFeed) distributeBatches(ctx context.Context, position int64, reply *protocol.NotificationBatches) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if ctx.Err() != nil || len(reply.Batches) == 0 && !reply.IsLost {
		return
	}
	for index, contents := range reply.Batches {
		f.appendBatch(position+int64(index), contents)
	}
	if f.position = position + int64(len(reply.Batches)); f.advanced != nil {
		close(f.advanced)
		f.advanced = nil
	}
	endBytes := f.last.endBytes
	for l := range f.listeners {
		switch {
		case reply.IsLost:
			f.terminateListener(l, "The proxy could not read notifications before they were overwritten.")
		case l.undelivered == nil:
		case endBytes-l.undelivered.startBytes > maxListenerLagBytes:
			f.terminateListener(l, "The client did not read them, or stayed in a transaction, while 32 MiB of further ones arrived.")
		case l.isWaiting:
			l.isWaiting = false
			_ = l.client.socket.SetReadDeadline(time.Now())
		}
	}
}

// waitForPosition returns once the batches before position have been distributed. The caller must have a subscription.
func (f *notificationFeed) waitForPosition(ctx context.Context, position int64) error {
	for {
		f.mu.Lock()
		if f.advanced == nil {
			f.advanced = make(chan struct{})
		}
		isReached, advanced := f.position >= position, f.advanced
		f.mu.Unlock()
		if isReached {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// appendBatch requires f.mu.
func (f *notificationFeed) appendBatch(position int64, contents []byte) {
	batch := &feedBatch{position: position, startBytes: f.last.endBytes, endBytes: f.last.endBytes + notificationOverheadBytes}
	isAnnounced := map[notify.Channel]bool{}
	for n := range notify.DecodeBatch(contents) {
		if f.byChannel[n.Channel] == nil {
			continue
		}
		encoded := pgwire.Append(nil, &pgproto3.NotificationResponse{PID: n.ProcessID, Channel: n.Name, Payload: n.Payload})
		batch.messages, batch.endBytes = append(batch.messages, feedMessage{n.Channel, encoded}), batch.endBytes+int64(notificationOverheadBytes+len(encoded))
		isAnnounced[n.Channel] = true
	}
	for channel := range isAnnounced {
		for l := range f.byChannel[channel] {
			if l.undelivered == nil && f.listeners[l] {
				l.undelivered = batch
			}
		}
	}
	if batch.messages != nil {
		f.last.next, f.last = batch, batch
	}
}

// terminateListener requires f.mu.
func (f *notificationFeed) terminateListener(l *listener, detail string) {
	f.removeListener(l)
	l.client.terminate(sqlerr.New(sqlerr.AdminShutdown, "terminating connection because notifications were lost").WithDetail("%s", detail))
}

// takeBatch returns the next batch for l that precedes endPosition, or nil. If there is none and endPosition is math.MaxInt64,
// the feed interrupts the client's next read for one, until stopWaiting.
func (f *notificationFeed) takeBatch(l *listener, endPosition int64) *feedBatch {
	f.mu.Lock()
	defer f.mu.Unlock()
	batch := l.undelivered
	if l.isWaiting = batch == nil && endPosition == math.MaxInt64; batch == nil || batch.position >= endPosition {
		return nil
	}
	l.undelivered = batch.next
	return batch
}

func (f *notificationFeed) stopWaiting(l *listener) (wasInterrupted bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	wasInterrupted, l.isWaiting = !l.isWaiting, false
	return wasInterrupted
}
