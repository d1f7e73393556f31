package objstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"spate/internal/base/ctxtime"
	"spate/internal/base/priority"
)

// A race is racerCount concurrent creates of each of racedNameCount names. journal/decisions/unsafe-stores.md has the
// detection rates.
const (
	racerCount     = 4
	racedNameCount = 16
	// probeRaceCount is the number of races in Probe and in CheckAtomicity.
	probeRaceCount = 3
	// raceValidity is how long CheckAtomicity reuses a race that found no violation.
	raceValidity = 2 * time.Second

	throttledDeletionInterval = 500 * time.Millisecond
)

// ProbePrefix starts the names of the temporary objects of Probe and CheckAtomicity.
const ProbePrefix = "probe/"

// ErrUnsupportedStore reports a store that misapplies a condition or deletes objects by itself.
var ErrUnsupportedStore = errors.New("the object store can lose committed data")

// Probe returns ErrUnsupportedStore unless If-None-Match and If-Match work, also concurrently, and objects do not
// expire. It retries transient errors, and deletes the objects that it creates.
func Probe(ctx context.Context, store Store) error {
	ctx = priority.WithReserve(ctx, priority.DeletionReserve) // Only a controller that has passed the probe can free space.
	r, name := NewReliable(store), NewProbeName()
	absentName, conditionErr := name+"-unmatched", make(chan error, 1)
	go func() { conditionErr <- r.checkConditions(ctx, name, absentName) }()
	names := []string{name, absentName}
	var raceErr error
	for race := 0; race < probeRaceCount && raceErr == nil; race++ {
		var racedNames []string
		racedNames, raceErr = raceCreates(ctx, r, 1)
		names = append(names, racedNames...)
	}
	err := cmp.Or(raceErr, <-conditionErr, r.getExpiryError())
	if err == nil {
		err = raceReplacements(ctx, r, names[len(names)-racedNameCount:])
	}
	if client, isS3 := r.store.(*S3); isS3 && err == nil {
		err = client.checkLifecycle(ctx)
	}
	if err != nil && !errors.Is(err, ErrUnsupportedStore) {
		return fmt.Errorf("probe object %q: %w", name, err)
	}
	return errors.Join(err, r.Delete(ctx, names))
}

// atomicityCheck is the state of CheckAtomicity.
type atomicityCheck struct {
	// lock is held during a race, and guards passedAt.
	lock      chan struct{}
	passedAt  time.Time
	violation atomic.Pointer[error]
}

// CheckAtomicity returns ErrUnsupportedStore if two concurrent creates of one name can both succeed. A store can
// acquire that fault while it runs. The check takes one round, which concurrent and recent calls share. A violation
// is permanent, because a later race could miss it.
func (r *Reliable) CheckAtomicity(ctx context.Context) error {
	check := &r.atomicity
	select {
	case check.lock <- struct{}{}:
		defer func() { <-check.lock }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if violation := check.violation.Load(); violation != nil {
		return *violation
	}
	if time.Since(check.passedAt) < raceValidity {
		return nil
	}
	names, err := raceCreates(priority.WithReserve(ctx, priority.DeletionReserve), r, probeRaceCount)
	go r.deleteGradually(ctx, names)
	if err == nil {
		check.passedAt = time.Now()
	} else if errors.Is(err, ErrUnsupportedStore) {
		check.violation.Store(&err)
	}
	return err
}

// deleteGradually deletes one name per throttledDeletionInterval if PUTs have just been throttled. A failure leaves only a few bytes.
func (r *Reliable) deleteGradually(ctx context.Context, names []string) {
	if !r.WasThrottledSince(OpPut, time.Now().Add(-raceValidity)) {
		_ = r.Delete(ctx, names)
		return
	}
	for ; len(names) > 0 && ctxtime.Sleep(ctx, throttledDeletionInterval); names = names[1:] {
		_ = r.Delete(ctx, names[:1])
	}
}

// raceCreates runs raceCount races at once and returns the names that the caller must delete.
func raceCreates(ctx context.Context, store Store, raceCount int) (names []string, err error) {
	var racers errgroup.Group
	for range raceCount * racedNameCount {
		name := NewProbeName()
		names = append(names, name)
		racers.Go(func() error { return racePuts(ctx, store, name, "If-None-Match", Condition{IfAbsent: true}) })
	}
	return names, racers.Wait()
}

// raceReplacements runs a race for each of the existing names.
func raceReplacements(ctx context.Context, store Store, names []string) error {
	var racers errgroup.Group
	for _, name := range names {
		racers.Go(func() error {
			object, err := store.Head(ctx, name)
			if errors.Is(err, ErrNotFound) {
				return nil // Every create was throttled.
			} else if err != nil {
				return err
			}
			return racePuts(ctx, store, name, "If-Match", Condition{IfMatch: object.ETag})
		})
	}
	return racers.Wait()
}

// racePuts sends racerCount PUTs with distinct bodies at once. header is the one that condition sets.
func racePuts(ctx context.Context, store Store, name, header string, condition Condition) error {
	var racers errgroup.Group
	var winnerCount atomic.Int32
	for racer := range racerCount {
		racers.Go(func() error {
			_, err := store.Put(WithFinalThrottling(ctx), name, fmt.Append(nil, header, racer), condition)
			if errors.Is(err, ErrPreconditionFailed) || isThrottled(err) { // A retry would not be concurrent.
				return nil
			} else if err != nil {
				return err
			}
			rank := winnerCount.Add(1)
			if rank > 1 {
				return fmt.Errorf("%w: two concurrent PUTs of one name with %s both succeeded, "+
					"as they do on MinIO with several server pools; use a store with atomic conditional writes", ErrUnsupportedStore, header)
			}
			return nil
		})
	}
	return racers.Wait()
}

// checkConditions tests each condition without a competing writer. Both names must be unused.
func (r *Reliable) checkConditions(ctx context.Context, name, absentName string) error {
	first, second, refused := []byte("first"), []byte("second"), []byte("refused")
	etag, err := putOwnObject(ctx, r, name, first, Condition{IfAbsent: true})
	if err != nil {
		return err
	}
	if _, err := putOwnObject(ctx, r, name, second, Condition{IfMatch: etag}); err != nil {
		return err
	}
	var checks errgroup.Group
	checks.Go(func() error { return expectRefusal(ctx, r, name, refused, Condition{IfMatch: etag}) })
	checks.Go(func() error { return expectRefusal(ctx, r, name, refused, Condition{IfAbsent: true}) })
	checks.Go(func() error { return expectAbsence(ctx, r, name+"-absent") })
	checks.Go(func() error { return r.checkUnreadableObject(ctx, absentName, etag) })
	return checks.Wait()
}

// checkUnreadableObject refuses a store that skips a condition when it cannot read the object. MinIO with that
// fault also overwrites an object that has lost its read quorum. A single drive has no quorum to lose.
func (r *Reliable) checkUnreadableObject(ctx context.Context, absentName, etag string) error {
	err := expectRefusal(ctx, r, absentName, []byte("refused"), Condition{IfMatch: etag})
	if !errors.Is(err, ErrUnsupportedStore) {
		return err
	}
	if client, isS3 := r.store.(*S3); isS3 {
		isSingleDrive, err := runWithRetries(ctx, r, OpHead, 0, client.isSingleDriveMinIO)
		if isSingleDrive || err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: it ignores If-Match when it cannot read the object, as MinIO did until September 2025, "+
		"so it may overwrite a log slot while drives are offline; upgrade the store", ErrUnsupportedStore)
}

// putOwnObject makes a PUT that has no competing writer, so its condition must hold.
func putOwnObject(ctx context.Context, store Store, name string, data []byte, condition Condition) (string, error) {
	etag, err := store.Put(ctx, name, data, condition)
	if !errors.Is(err, ErrPreconditionFailed) {
		return etag, err
	}
	stored, etag, err := store.Get(ctx, name)
	if errors.Is(err, ErrNotFound) || (err == nil && !bytes.Equal(stored, data)) {
		return "", fmt.Errorf("%w: it refused a PUT whose condition %+v held", ErrUnsupportedStore, condition)
	}
	return etag, err
}

func expectRefusal(ctx context.Context, store Store, name string, data []byte, condition Condition) error {
	_, err := store.Put(ctx, name, data, condition)
	switch {
	case err == nil:
		return fmt.Errorf("%w: it accepted a PUT whose condition %+v did not hold", ErrUnsupportedStore, condition)
	case errors.Is(err, ErrPreconditionFailed):
		return nil
	default:
		return err
	}
}

func expectAbsence(ctx context.Context, store Store, name string) error {
	_, _, err := store.Get(ctx, name)
	switch {
	case errors.Is(err, ErrNotFound):
		return nil
	case errors.Is(err, ErrRejected):
		return fmt.Errorf("read an absent object (Amazon S3 responds with 403 without the s3:ListBucket permission): %w", err)
	default:
		return err
	}
}
