package wal

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

// headReplicaCount objects hold the head of a log. See spec/head_replicas.pml.
const headReplicaCount = 3

// headMajority holds the indexes of two replicas.
type headMajority [2]int

type logPosition struct {
	// SlotCount slots were stored before this head. It rises with each update by the writer, so no ETag repeats.
	SlotCount uint64
	// LastChecksum is the checksum of the last of those slots, or 0.
	LastChecksum uint32
}

// head records how far a log has advanced, and takes effect when two replicas hold it. A replica is replaced only conditionally and
// never deleted. The fields are stored in this order. See journal/bug-log-has-no-head-object.md.
type head struct {
	logPosition
	// IsSealed rejects the writer's updates. In replica 0, which is sealed last, it makes SlotCount the end of the log.
	IsSealed bool
	// Previous is the position of the last update that had taken effect.
	Previous logPosition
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

func getHeadName(node uint64, index int) string { return layout.Head.Name(node, uint64(index)) }

// ListHeadNames returns the names of the replicas of the head of the log of node.
func ListHeadNames(node uint64) []string {
	return []string{getHeadName(node, 0), getHeadName(node, 1), getHeadName(node, 2)}
}

type headReplicas [headReplicaCount]storedHead

// resolveHead returns the last update that has taken effect, or the zero value. An update in only one
// replica may be that of a reverted machine.
func (r *headReplicas) resolveHead() (resolved storedHead) {
	if r[0].IsSealed {
		return r[0]
	}
	for index, replica := range r {
		position := replica.Previous
		if next := r[(index+1)%len(r)]; replica.logPosition == next.logPosition && replica.Previous == next.Previous {
			position = replica.logPosition
		}
		if position.SlotCount > resolved.SlotCount {
			resolved.logPosition, resolved.etag = position, replica.etag
		}
	}
	return resolved
}

// readHead needs every replica: two that differ do not show which update has taken effect.
func readHead(ctx context.Context, store objstore.Store, node uint64) (storedHead, error) {
	var replicas headReplicas
	group, ctx := errgroup.WithContext(ctx)
	for index, name := range ListHeadNames(node) {
		group.Go(func() (err error) {
			replicas[index], err = readHeadReplica(ctx, store, name)
			return err
		})
	}
	err := group.Wait()
	return replicas.resolveHead(), err
}

func readHeadReplica(ctx context.Context, store objstore.Store, name string) (storedHead, error) {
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
func replaceHead(ctx context.Context, store objstore.Store, name string, previous storedHead, next head) (storedHead, error) {
	payload, _ := binary.Append(nil, binary.LittleEndian, next) // Every field has a fixed size.
	object := layout.Wrap(name, payload)
	for {
		etag, err := store.Put(ctx, name, object, objstore.Condition{IfAbsent: previous.etag == "", IfMatch: previous.etag, DiscardsReplaced: true})
		if err == nil {
			return storedHead{next, etag}, nil
		} else if !errors.Is(err, objstore.ErrPreconditionFailed) {
			return storedHead{}, fmt.Errorf("write log head %s: %w", name, err)
		}
		current, err := readHeadReplica(ctx, store, name)
		if err != nil || current.head != previous.head {
			return current, err
		}
		previous = current // A store may give the same contents another ETag, for example when it encrypts them again.
	}
}
