package wal

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

// headUpdatePause separates the updates of runHeadUpdates.
const headUpdatePause = 50 * time.Millisecond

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

func (h head) encode(node uint64) []byte {
	payload, _ := binary.Append(nil, binary.LittleEndian, h) // Every field has a fixed size.
	return layout.Wrap(getHeadName(node), payload)
}

// runHeadUpdates counts the stored slots of the first lap, in which lost entries look like unused ones. No commit waits for it.
func (l *Log) runHeadUpdates(ctx context.Context) {
	for count := uint64(0); count < RingSize && ctx.Err() == nil; ctxtime.Sleep(ctx, headUpdatePause) {
		select {
		case <-l.slotStored:
			if l.store.WasThrottledSince(objstore.OpPut, time.Now().Add(-throttleHorizon)) {
				ctxtime.Sleep(ctx, maxThrottledInterval)
			}
			count = l.GetDurableSlot()
			_, _ = l.store.Put(ctx, getHeadName(l.node), head{SlotCount: count}.encode(l.node), objstore.Condition{}) // Any earlier count is true too.
		case <-ctx.Done():
		}
	}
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
