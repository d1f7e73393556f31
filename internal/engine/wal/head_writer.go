package wal

import (
	"context"
	"fmt"
	"slices"
	"time"

	"spate/internal/base/ctxtime"
)

// headWriter updates the replicas of a log's head. Each replica has at most one PUT in flight, which runs until it is answered.
type headWriter struct {
	log      *Log
	replicas [headReplicaCount]storedHead
	isBusy   [headReplicaCount]bool
	results  chan replicaResult
}

type replicaResult struct {
	index  int
	stored storedHead
	err    error
}

// runHeadUpdates makes stored slots durable, until it fails. One update covers all that were stored during the previous one.
func (l *Log) runHeadUpdates(ctx context.Context) error {
	writer := headWriter{log: l, results: make(chan replicaResult, headReplicaCount)}
	var previous logPosition
	for {
		select {
		case <-l.slotStored:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		last, next := l.startHeadUpdate(previous)
		if last == nil {
			continue
		}
		start := time.Now()
		majority, err := writer.writeMajority(ctx, next)
		if err != nil {
			return err
		}
		l.markDurable(last, majority)
		previous = next.logPosition
		ctxtime.Sleep(ctx, time.Duration(len(majority))*l.getShortestInterval()-time.Since(start)) // Heads have the PUT budget of slots.
	}
}

// writeMajority stores next in two replicas. It tries those that stored the previous update, and the third if one is slow.
func (w *headWriter) writeMajority(ctx context.Context, next head) (headMajority, error) {
	preferred, _ := w.log.getHeadMajority()
	hedge := time.NewTimer(w.log.store.GetSlowPutLatency())
	defer hedge.Stop()
	var confirmed []int
	for isHedged := false; len(confirmed) < len(preferred); {
		for index, replica := range w.replicas {
			if !w.isBusy[index] && replica.head != next && (isHedged || slices.Contains(preferred[:], index)) {
				w.isBusy[index] = true
				go func() {
					stored, err := w.log.updateReplica(ctx, index, replica, next)
					w.results <- replicaResult{index, stored, err}
				}()
			}
		}
		select {
		case result := <-w.results:
			if result.err != nil {
				return headMajority{}, result.err
			}
			w.replicas[result.index], w.isBusy[result.index] = result.stored, false
			if result.stored.head == next {
				confirmed = append(confirmed, result.index)
			}
		case <-hedge.C:
			isHedged = true
		case <-ctx.Done():
			return headMajority{}, context.Cause(ctx)
		}
	}
	return headMajority(confirmed), nil
}

// updateReplica fails unless it has replaced previous by next.
func (l *Log) updateReplica(ctx context.Context, index int, previous storedHead, next head) (storedHead, error) {
	name := getHeadName(l.node, index)
	switch current, err := replaceHead(ctx, l.store, name, previous, next); {
	case err != nil || current.head == next:
		return current, err
	case current.IsSealed:
		return current, fmt.Errorf("write log head %s: %w", name, ErrFenced)
	case current.SlotCount < previous.SlotCount:
		return current, fmt.Errorf("object storage has lost an update of log head %s: it counts %d of %d stored slots", name, current.SlotCount, previous.SlotCount)
	default:
		return current, fmt.Errorf("the log is at slot %d, but its head %s is at slot %d: %w", l.GetDurableSlot(), name, current.SlotCount, ErrReverted)
	}
}
