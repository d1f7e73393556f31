package replication

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/history"
	"spate/internal/objstore"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

const (
	maxSlotCount = 100
	// The holder of a slot stores its position every RenewalInterval. Another session may take the slot after holderTimeout.
	RenewalInterval = time.Second
	holderTimeout   = 5 * time.Second
	// historyTimeout exceeds the time until the first collection of a new cluster.
	historyTimeout = 20 * time.Second
)

// LSN is a position in a stream.
type LSN = pgcatalog.LSN

var slotNamePattern = regexp.MustCompile(`^[a-z0-9_]{1,63}$`)

// Slots implements pgcatalog.ReplicationSlots.
type Slots struct{ Store objstore.Store }

// CheckSlotName refuses a name that PostgreSQL refuses.
func CheckSlotName(name string) error {
	if !slotNamePattern.MatchString(name) {
		return sqlerr.New(sqlerr.InvalidName, `replication slot name "%s" is invalid`, name).
			WithHint("A name has 1 to 63 lower-case letters, digits and underscores.")
	}
	return nil
}

// NewDuplicateSlotError returns the error for a name that is in use.
func NewDuplicateSlotError(name string) error {
	return sqlerr.New(sqlerr.DuplicateObject, `replication slot "%s" already exists`, name)
}

func isActive(slot *history.ReplicationSlot) bool {
	return slot.ProcessId != 0 && time.Since(time.Unix(0, slot.RenewedUnixNanos)).Abs() < holderTimeout
}

// ListSlots implements pgcatalog.ReplicationSlots.
func (s Slots) ListSlots(ctx context.Context) (slots []pgcatalog.ReplicationSlot, err error) {
	ids, err := history.ListReplicationSlots(ctx, s.Store)
	for _, name := range slices.Sorted(maps.Keys(ids)) {
		stored, _, err := history.ReadReplicationSlot(ctx, s.Store, ids[name])
		if err == nil {
			err = history.CheckInstant(ctx, s.Store, stored.Confirmed-1)
		}
		slot := pgcatalog.ReplicationSlot{Name: name, Database: stored.Database, Confirmed: LSN(stored.Confirmed), IsLost: errors.Is(err, history.ErrOutsideHistory)}
		if isActive(stored) {
			slot.ProcessID = stored.ProcessId
		}
		if err == nil || slot.IsLost {
			slots = append(slots, slot)
		} else if !errors.Is(err, objstore.ErrNotFound) {
			return nil, err
		}
	}
	return slots, err
}

// ReadSigningKey implements pgcatalog.ReplicationSlots.
func (s Slots) ReadSigningKey(ctx context.Context) ([]byte, error) {
	return cluster.ReadSigningKey(ctx, s.Store)
}

// FindStart returns the position of a new slot. It calls takeSnapshot once the cluster keeps a history.
func (s Slots) FindStart(ctx context.Context, takeSnapshot func() (uint64, error)) (LSN, error) {
	var timestamp uint64
	err := history.WaitForBase(ctx, s.Store, historyTimeout)
	if err == nil {
		timestamp, err = takeSnapshot()
	}
	if err == nil {
		err = history.CheckInstant(ctx, s.Store, timestamp)
	}
	if errors.Is(err, history.ErrOutsideHistory) {
		err = sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "logical replication requires the cluster's history").WithDetail("%s", err)
	}
	return LSN(timestamp + 1), err
}

// CreateSlot implements pgcatalog.ReplicationSlots.
func (s Slots) CreateSlot(ctx context.Context, name string, database types.OID, takeSnapshot func() (uint64, error)) (LSN, error) {
	if err := CheckSlotName(name); err != nil {
		return 0, err
	}
	start, err := s.FindStart(ctx, takeSnapshot)
	if err != nil {
		return 0, err
	}
	id := rand.Uint64() | 1
	if _, err := history.SwapReplicationSlot(ctx, s.Store, id, "", &history.ReplicationSlot{Database: database, Confirmed: uint64(start)}); err != nil {
		return 0, err
	}
	var refusal error
	err = history.UpdateReplicationSlots(ctx, s.Store, func(ids map[string]uint64) error {
		switch {
		case ids[name] != 0 && ids[name] != id:
			refusal = NewDuplicateSlotError(name)
		case ids[name] == 0 && len(ids) >= maxSlotCount:
			refusal = sqlerr.New(sqlerr.ConfigurationLimitExceeded, "all %d replication slots are in use", maxSlotCount)
		}
		ids[name] = id
		return refusal
	})
	if refusal != nil {
		_ = history.DeleteReplicationSlot(ctx, s.Store, id) // No name refers to it.
	}
	return start, err
}

// readInactive fails with SQLSTATE 55006 if a session holds the slot.
func (s Slots) readInactive(ctx context.Context, name string) (*HeldSlot, error) {
	ids, err := history.ListReplicationSlots(ctx, s.Store)
	slot := &HeldSlot{store: s.Store, name: name, id: ids[name]}
	if err == nil {
		slot.stored, slot.etag, err = history.ReadReplicationSlot(ctx, s.Store, slot.id)
	}
	if errors.Is(err, objstore.ErrNotFound) {
		err = sqlerr.New(sqlerr.UndefinedObject, `replication slot "%s" does not exist`, name)
	} else if err == nil && isActive(slot.stored) {
		err = sqlerr.New(sqlerr.ObjectInUse, `replication slot "%s" is active for PID %d`, name, slot.stored.ProcessId)
	}
	return slot, err
}

// DropSlot implements pgcatalog.ReplicationSlots.
func (s Slots) DropSlot(ctx context.Context, name string) error {
	slot, err := s.readInactive(ctx, name)
	if slot.id == 0 || err != nil && sqlerr.GetCode(err) != sqlerr.UndefinedObject { // Storage may have lost the slot's object.
		return err
	}
	err = history.UpdateReplicationSlots(ctx, s.Store, func(ids map[string]uint64) error {
		maps.DeleteFunc(ids, func(_ string, id uint64) bool { return id == slot.id })
		return nil
	})
	if err != nil {
		return err
	}
	return history.DeleteReplicationSlot(ctx, s.Store, slot.id)
}

// AdvanceSlot implements pgcatalog.ReplicationSlots.
func (s Slots) AdvanceSlot(ctx context.Context, name string, position LSN) error {
	slot, err := s.readInactive(ctx, name)
	if err != nil {
		return err
	} else if position < slot.GetConfirmed() {
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "cannot advance replication slot to %s, minimum is %s", position, slot.GetConfirmed())
	}
	return slot.Release(ctx, position)
}

// WaitAndDropSlot is DropSlot that waits until no session holds the slot.
func (s Slots) WaitAndDropSlot(ctx context.Context, name string) error {
	for {
		if err := s.DropSlot(ctx, name); sqlerr.GetCode(err) != sqlerr.ObjectInUse {
			return err
		} else if !ctxtime.Sleep(ctx, RenewalInterval/10) {
			return ctx.Err()
		}
	}
}

// HeldSlot is a slot from which a session streams. No clock is trusted: of two holders, the earlier fails at its next update.
type HeldSlot struct {
	store      objstore.Store
	id         uint64
	name, etag string
	stored     *history.ReplicationSlot
}

// AcquireSlot makes the session with processID, in database, the holder of a slot.
func (s Slots) AcquireSlot(ctx context.Context, name string, database types.OID, processID uint32) (*HeldSlot, error) {
	held, err := s.readInactive(ctx, name)
	if err != nil {
		return nil, err
	} else if held.stored.Database != database {
		return nil, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `replication slot "%s" was not created in this database`, name)
	}
	held.stored.ProcessId = processID
	return held, held.Renew(ctx, 0)
}

// GetConfirmed returns the highest position that the consumer has confirmed.
func (h *HeldSlot) GetConfirmed() LSN { return LSN(h.stored.Confirmed) }

// Renew keeps the slot, and raises its position to confirmed.
func (h *HeldSlot) Renew(ctx context.Context, confirmed LSN) error {
	h.stored.Confirmed, h.stored.RenewedUnixNanos = max(h.stored.Confirmed, uint64(confirmed)), time.Now().UnixNano()
	etag, err := history.SwapReplicationSlot(ctx, h.store, h.id, h.etag, h.stored)
	if err == nil {
		h.etag, err = etag, h.checkRegistered(ctx)
	}
	if errors.Is(err, objstore.ErrPreconditionFailed) {
		err = sqlerr.New(sqlerr.ObjectInUse, `another session has taken or dropped replication slot "%s"`, h.name)
	}
	return err
}

// checkRegistered follows a swap, because a MinIO with one drive ignores If-Match for an object that has been deleted.
func (h *HeldSlot) checkRegistered(ctx context.Context) error {
	ids, err := history.ListReplicationSlots(ctx, h.store)
	if err != nil || ids[h.name] == h.id {
		return err
	}
	return cmp.Or(history.DeleteReplicationSlot(ctx, h.store, h.id), objstore.ErrPreconditionFailed)
}

// Release is Renew that lets another session take the slot at once.
func (h *HeldSlot) Release(ctx context.Context, confirmed LSN) error {
	h.stored.ProcessId = 0
	return h.Renew(ctx, confirmed)
}
