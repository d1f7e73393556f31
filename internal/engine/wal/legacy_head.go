package wal

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

// head is the contents of the one object that records how far a legacy log has advanced. It is replaced only conditionally and
// never deleted. The fields are stored in this order. See journal/bug-log-has-no-head-object.md.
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

// replaceHead writes next if storage still holds previous. It returns what storage holds afterwards.
func replaceHead(ctx context.Context, store objstore.Store, node uint64, previous storedHead, next head) (storedHead, error) {
	name := getHeadName(node)
	payload, _ := binary.Append(nil, binary.LittleEndian, next) // Every field has a fixed size.
	object := layout.Wrap(name, payload)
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
