package proxy

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"spate/internal/admission/credit"
	"spate/internal/cluster"
	"spate/internal/protocol"
	"spate/internal/protocol/settings"
	"spate/internal/rpc"
)

// The time without a response is counted in ticks, so that a proxy that was itself paused does not suspect its nodes.
const (
	tickInterval = 100 * time.Millisecond
	// idleTicks is how long a link may be unused before a ping refreshes its durable slot.
	idleTicks = int(protocol.MaxPingInterval / tickInterval / 2)
	// A ping that has had no response for delayedTicks has waited for a retransmission.
	delayedTicks = 2
	// A node that leaves a ping without a response for suspectTicks is reported to the controller. After closeTicks,
	// its link is closed.
	suspectTicks = 4
	closeTicks   = int(protocol.MaxPartitionWait/tickInterval) - 2
	// undetectedTicks covers the response gap before the ping is sent and after the last tick.
	undetectedTicks = 3
	// With minStalledCallCount calls and no reply for a tick, new requests wait as soon as the ping is sent.
	minStalledCallCount = 4
	openTimeout         = 2 * time.Second
)

// link is one connection to a node. Its transactions end with it.
type link struct {
	id   uint64
	peer rpc.Peer
	conn *rpc.Conn
	// sender holds the first requests that wait for credits.
	sender *credit.Sender

	lastTransaction atomic.Uint64
	lastReservation atomic.Uint64
	// durableSlot is a slot of the node's log below which every slot was durable at some time.
	durableSlot  atomic.Uint64
	isRestricted atomic.Bool
	isClosing    atomic.Bool
	replyCount   atomic.Uint64
	// responseGapNanos is an upper bound on how long the node has sent no response, not even to a ping.
	responseGapNanos atomic.Int64

	// mu orders the changes of the tables with the requests that carry them.
	mu        sync.Mutex
	callCount uint64
	// statements holds the ID of the query in each slot of the node's table, and settings its settings.
	statements [protocol.StatementSlotCount]uint64
	settings   [protocol.SettingsSlotCount]unique.Handle[string]

	lookups lookupQueue
}

func openLink(ctx context.Context, pool *rpc.Pool, peer rpc.Peer) (*link, error) {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	conn, err := pool.Connect(ctx, peer)
	if err != nil {
		return nil, err
	}
	var id [8]byte
	rand.Read(id[:])
	l := &link{id: binary.BigEndian.Uint64(id[:]), peer: peer, conn: conn}
	status := &protocol.Status{}
	if err := conn.Call(ctx, protocol.MethodOpen, &protocol.LinkID{Id: l.id}, status); err != nil {
		conn.Close()
		return nil, err
	}
	l.recordStatus(status.DurableSlot, status.IsRestricted)
	return l, nil
}

func (l *link) close() {
	l.isClosing.Store(true)
	l.conn.Close()
}

func (l *link) isUsable() bool {
	return l != nil && !l.isClosing.Load() && l.conn.Context().Err() == nil
}

func (l *link) recordStatus(durableSlot uint64, isRestricted bool) {
	// A race can only lower the slot to an earlier value, which is safe.
	if durableSlot > l.durableSlot.Load() {
		l.durableSlot.Store(durableSlot)
	}
	if isRestricted != l.isRestricted.Load() {
		l.isRestricted.Store(isRestricted)
	}
}

func (l *link) recordReply(durableSlot uint64, isRestricted bool) {
	l.replyCount.Add(1)
	l.recordStatus(durableSlot, isRestricted)
}

// sendRequest completes request with the statements and settings that the node lacks, and sends it.
// queries has one entry per step.
func (l *link) sendRequest(request *protocol.Request, queries []*query, current *settings.Settings, reply rpc.Message, done func(error)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	request.SettingsSlot = uint32(current.Hash % protocol.SettingsSlotCount)
	request.Settings = ""
	if slot := &l.settings[request.SettingsSlot]; *slot != current.Encoded {
		*slot = current.Encoded
		request.Settings = current.Encoded.Value()
	}
	for index, step := range request.Steps {
		switch q := queries[index]; {
		case step.StatementStep > 0:
		case q.id == 0:
			step.Statement = q.definition
		default:
			step.StatementSlot = uint32(1 + q.id%(protocol.StatementSlotCount-1))
			step.Statement = nil
			if slot := &l.statements[step.StatementSlot]; *slot != q.id {
				*slot, step.Statement = q.id, q.definition
			}
		}
	}
	l.callCount++
	l.conn.Go(protocol.MethodRun, request, reply, done)
}

func (l *link) sendContinuation(continuation *protocol.Continuation, reply rpc.Message, done func(error)) {
	l.countCall()
	l.conn.Go(protocol.MethodContinue, continuation, reply, done)
}

// rollBack returns when the node has rolled the transaction back, or will do so because the link has ended.
func (l *link) rollBack(transaction uint64) {
	if l.callMethod(context.Background(), protocol.MethodRollback, &protocol.TransactionID{Transaction: transaction}, nil) != nil {
		l.close()
	}
}

// callMethod makes a call during which watch pings the node.
func (l *link) callMethod(ctx context.Context, method rpc.Method, request, response rpc.Message) error {
	l.countCall()
	defer l.replyCount.Add(1)
	return l.conn.Call(ctx, method, request, response)
}

func (l *link) countCall() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.callCount++
}

func (l *link) getCallCount() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.callCount
}

// watch returns when the link has ended. It pings a node from which no reply has come, and reports
// through reportResponseGap for how long that node is unresponsive. While hasSuspects, it pings an idle node too, which may share the fault.
// setStalled tells whether new requests should wait for the response to a ping.
func (l *link) watch(reportResponseGap func(unresponsiveTicks int), setStalled func(bool), hasSuspects *atomic.Bool) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	var (
		lastReplyCount, lastPartCount    uint64
		replyGapTicks, unresponsiveTicks int
		isPinging                        atomic.Bool
	)
	for {
		select {
		case <-l.conn.Context().Done():
			return
		case <-ticker.C:
		}
		replyCount := l.replyCount.Load()
		replyGapTicks++
		if replyCount != lastReplyCount {
			lastReplyCount, replyGapTicks = replyCount, 0
		}
		unresponsiveTicks++
		if replyGapTicks == 0 || !isPinging.Load() {
			unresponsiveTicks = 0
		}
		if partCount := l.conn.GetPartCount(); partCount != lastPartCount {
			lastPartCount, unresponsiveTicks = partCount, 0
			if isPinging.Load() { // the node too takes missing pings for a failure
				l.conn.Send(protocol.MethodPing, &cluster.Empty{})
			}
		}
		l.responseGapNanos.Store(int64(unresponsiveTicks+undetectedTicks) * int64(tickInterval))
		setStalled(unresponsiveTicks > 0)
		reportResponseGap(unresponsiveTicks)
		if unresponsiveTicks >= closeTicks {
			l.close()
		}
		pendingCount := l.getCallCount() - replyCount
		isWaiting := pendingCount != 0 || l.isRestricted.Load()
		if replyGapTicks > 0 && (isWaiting || hasSuspects.Load() || replyGapTicks%idleTicks == 0) && !isPinging.Load() {
			isPinging.Store(true)
			setStalled(pendingCount >= minStalledCallCount)
			status := &protocol.Status{}
			l.conn.Go(protocol.MethodPing, &cluster.Empty{}, status, func(err error) {
				if err == nil {
					l.recordStatus(status.DurableSlot, status.IsRestricted)
					setStalled(false)
					isPinging.Store(false)
				}
			})
		}
	}
}
