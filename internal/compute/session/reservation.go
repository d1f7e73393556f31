package session

import (
	"context"
	"time"

	"spate/internal/base/quota"
	"spate/internal/protocol"
	"spate/internal/rpc"
)

// receiveReservation holds the memory of a large request, which its proxy sends after the reply.
func (l *link) receiveReservation(call rpc.Request, message *protocol.Reservation) {
	if limit := l.server.maxRequestBytes; limit > 0 && message.ByteCount > limit {
		call.Reply(&protocol.ReservationResult{IsExhausted: true, MaxByteCount: limit})
		return
	}
	ctx, cancel := context.WithCancel(l.conn.Context())
	l.reservations[message.Id] = cancel
	account := &quota.Account{HoldsLocks: message.HoldsLocks, TransactionTime: time.Now().Add(-time.Duration(message.TransactionAgeNanos))}
	go func() {
		pool := l.server.requestMemory
		err := pool.Reserve(ctx, account, message.ByteCount)
		context.AfterFunc(ctx, func() { pool.Release(account) })
		call.Reply(&protocol.ReservationResult{IsExhausted: err != nil})
	}()
}

func (l *link) receiveRelease(_ rpc.Request, message *protocol.Reservation) {
	if cancel := l.reservations[message.Id]; cancel != nil {
		cancel()
		delete(l.reservations, message.Id)
	}
}
