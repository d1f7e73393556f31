package wal

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/base/wakeup"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

const (
	// headUpdateInterval is the least time between the starts of two updates. With one PUT, it is how long a commit is in no count.
	headUpdateInterval = 200 * time.Millisecond
	// firstLapHeadUpdateInterval is shorter, because even deleted entries of the first lap look like unused ones.
	firstLapHeadUpdateInterval = 70 * time.Millisecond
)

// head records how far a log has advanced, and is never deleted. The fields are stored in this order. A legacy log updated it
// before each acknowledgement; see journal/bugs/log-and-files/log-has-no-head-object.md.
type head struct {
	// SlotCount slots were stored before this head. It never falls, so no ETag repeats.
	SlotCount uint64
	// LastChecksum is the checksum of the last of those slots, or 0.
	LastChecksum uint32
	// IsSealed makes SlotCount the end of the log.
	IsSealed bool
}

// storedHead is the zero value if the object is absent, as before the first durable slot and before format version 5.
type storedHead struct {
	head
	etag string
}

// coversSlots reports whether the object exists, and counts the durableCount slots that are known to be durable.
func (h storedHead) coversSlots(durableCount uint64) bool {
	return h.etag != "" && h.SlotCount >= durableCount
}

func getHeadName(node uint64) string { return layout.Head.Name(node, 0) }

func readHead(ctx context.Context, store objstore.Store, node uint64) (storedHead, error) {
	name := getHeadName(node)
	object, etag, err := store.Get(ctx, name)
	if errors.Is(err, objstore.ErrNotFound) {
		return storedHead{}, nil
	} else if err != nil {
		return storedHead{}, fmt.Errorf("read log head %s: %w", name, err)
	}
	payload, err := layout.Unwrap(name, object)
	if err != nil {
		return storedHead{}, err
	}
	stored := storedHead{etag: etag}
	if _, err := binary.Decode(payload, binary.LittleEndian, &stored.head); err != nil {
		return storedHead{}, fmt.Errorf("%w: decode %s: %w", layout.ErrCorrupt, name, err)
	}
	return stored, nil
}

// readHeadCount returns 0 for a corrupt head, which holds no record. It must precede a scan: a later count can include a slot that
// was stored after its position was read.
func readHeadCount(ctx context.Context, store objstore.Store, node uint64) (uint64, error) {
	stored, err := readHead(ctx, store, node)
	if errors.Is(err, layout.ErrCorrupt) {
		return 0, nil
	}
	return stored.SlotCount, err
}

func (h head) encode(node uint64) []byte {
	payload, _ := binary.Append(nil, binary.LittleEndian, h) // Every field has a fixed size.
	return layout.Wrap(getHeadName(node), payload)
}

// runHeadUpdates stores the count of durable slots, which shows the loss of the last ones even after every process has ended. No
// commit waits for it. See spec/double_fault.pml.
func (l *Log) runHeadUpdates(ctx context.Context) {
	var stored storedHead
	for ctx.Err() == nil {
		select {
		case <-l.headUpdateNeeded:
		case <-ctx.Done():
			return
		}
		if l.store.WasThrottledSince(objstore.OpPut, time.Now().Add(-throttleHorizon)) {
			ctxtime.Sleep(ctx, maxThrottledInterval)
		}
		count, startedAt, interval := l.GetDurableSlot(), time.Now(), headUpdateInterval
		if count > stored.SlotCount {
			stored = l.updateHead(ctx, stored, count)
		}
		if count < RingSize {
			interval = firstLapHeadUpdateInterval
		}
		ctxtime.Sleep(ctx, interval-time.Since(startedAt))
	}
}

// updateHead returns what storage holds afterwards, and requests another update if that is less than count. Without the condition,
// a delayed duplicate of an earlier PUT would lower the count.
func (l *Log) updateHead(ctx context.Context, previous storedHead, count uint64) storedHead {
	current, err := replaceHead(ctx, l.store, l.node, previous, head{SlotCount: count})
	if errors.Is(err, layout.ErrCorrupt) {
		current, err = overwriteHead(ctx, l.store, l.node, count)
	}
	if err != nil {
		current = previous
	}
	if current.SlotCount < count {
		wakeup.Send(l.headUpdateNeeded)
	}
	return current
}

func overwriteHead(ctx context.Context, store objstore.Store, node, count uint64) (storedHead, error) {
	next := head{SlotCount: count}
	etag, err := store.Put(ctx, getHeadName(node), next.encode(node), objstore.Condition{DiscardsReplaced: true})
	return storedHead{next, etag}, err
}

// replaceHead writes next if storage still holds previous. It returns what storage holds afterwards.
func replaceHead(ctx context.Context, store objstore.Store, node uint64, previous storedHead, next head) (storedHead, error) {
	name, object := getHeadName(node), next.encode(node)
	for {
		etag, err := store.Put(ctx, name, object, objstore.NewMatchCondition(previous.etag))
		if err == nil {
			return storedHead{next, etag}, nil
		} else if !errors.Is(err, objstore.ErrPreconditionFailed) {
			return storedHead{}, fmt.Errorf("write log head %s: %w", name, err)
		}
		current, err := readHead(ctx, store, node)
		if err != nil || current.head != previous.head {
			return current, err
		}
		previous = current // A store may give the same contents another ETag, for example when it encrypts them again.
	}
}
