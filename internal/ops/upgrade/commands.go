package upgrade

import (
	"context"
	"errors"
	"fmt"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/objstore"
	"spate/internal/rpc"
)

// firstProtocolVersion is the first whose builds all follow upgrades.
const firstProtocolVersion = 6

var (
	// ErrNotPrepared reports that no upgrade is staged or switching.
	ErrNotPrepared = errors.New("no upgrade is in progress; start one with `spate upgrade prepare`")
	// ErrSwitched reports an upgrade that can only be completed.
	ErrSwitched = errors.New("the switch has begun; keep the new processes running, and complete it with `spate upgrade`")
)

// ReadLast returns the last upgrade, which has no phase if there was none. store must retry transient errors, here and below.
func ReadLast(ctx context.Context, store objstore.Store) (*cluster.Upgrade, error) {
	_, last, err := readUpgrade(ctx, store)
	return last, err
}

// ReadPending returns the upgrade that is staged or switching, or ErrNotPrepared.
func ReadPending(ctx context.Context, store objstore.Store) (*cluster.Upgrade, error) {
	current, err := ReadLast(ctx, store)
	switch {
	case err != nil || current.IsPending():
	case current.Phase == "":
		err = ErrNotPrepared
	default:
		err = fmt.Errorf("the last upgrade is %s, and %w", current.Phase, ErrNotPrepared)
	}
	return current, err
}

// Prepare lets the processes of this build with generation and authority start as staged ones.
func Prepare(ctx context.Context, store objstore.Store, generation string, authority []byte) error {
	previous, err := ReadLast(ctx, store)
	if err != nil {
		return err
	}
	root, err := cluster.ReadRoot(ctx, store) // It is at least as new as previous.
	switch {
	case err != nil:
		return err
	case previous.IsPending():
		return errors.New("an upgrade is in progress; complete it with `spate upgrade`, or run `spate upgrade abandon`")
	case root.ProtocolVersion < firstProtocolVersion:
		return fmt.Errorf("the cluster has protocol version %d, whose processes cannot hand it over; stop them all, then start the new build", root.ProtocolVersion)
	}
	if err := deleteReports(ctx, store); err != nil {
		return err
	}
	err = previous.Replace(ctx, store, cluster.Upgrade{
		ClusterID: root.Identity.GetId(), From: root.Identity.GetGeneration(), Generation: generation, Authority: authority,
		ProtocolVersion: rpc.ProtocolVersion, Phase: cluster.Staged,
	})
	if errors.Is(err, objstore.ErrPreconditionFailed) {
		return fmt.Errorf("another command has prepared an upgrade meanwhile: %w", err)
	}
	return err
}

// Abandon makes the staged processes exit.
func Abandon(ctx context.Context, store objstore.Store) error {
	pending, err := ReadPending(ctx, store)
	if err != nil {
		return err
	} else if pending.Phase == cluster.Switching {
		return ErrSwitched
	}
	if err = pending.SetPhase(ctx, store, cluster.Abandoned); errors.Is(err, objstore.ErrPreconditionFailed) {
		return ErrSwitched // An equal update of another command counts as success.
	}
	return err
}

// Complete begins the switch of pending once the staged processes can replace the old ones, and returns when they serve. It passes each
// new reason for waiting to reportWait. If it is interrupted, the upgrade stays staged or the staged controllers complete it.
func Complete(ctx context.Context, store objstore.Store, pending *cluster.Upgrade, reportWait func(reason string)) error {
	if pending.ProtocolVersion != rpc.ProtocolVersion {
		return fmt.Errorf("the upgrade is to protocol version %d, but this build has %d; run the new build", pending.ProtocolVersion, rpc.ProtocolVersion)
	}
	readiness, lastReason := newReadiness(store, pending.Generation), ""
	for {
		current, err := cluster.ReadUpgrade(ctx, store, pending.ClusterID)
		reason, delay := "a staged controller to make the switch", switchingPollInterval
		switch {
		case err != nil:
		case current.Generation != pending.Generation || current.Phase == cluster.Abandoned:
			return errors.New("another command has ended the upgrade")
		case current.Phase == cluster.Done:
			reportWait("the new nodes to acquire the partitions")
			if err := waitForService(ctx, store); err != nil {
				return fmt.Errorf("the switch is made, but not every partition is served yet: %w", err)
			}
			return deleteReports(ctx, store)
		case current.Phase == cluster.Staged:
			if reason, err = readiness.findBlockingReason(ctx); err == nil && reason == "" {
				err = current.SetPhase(ctx, store, cluster.Switching)
			} else {
				delay = reportInterval
			}
		}
		if reason != lastReason && reason != "" && err == nil {
			lastReason = reason
			reportWait(reason)
		}
		if !ctxtime.Sleep(ctx, delay) {
			return fmt.Errorf("%w while waiting for %s; run `spate upgrade` again, or before the switch `spate upgrade abandon`", context.Cause(ctx), lastReason)
		} else if err != nil && !errors.Is(err, objstore.ErrPreconditionFailed) {
			return err
		}
	}
}

// readiness decides whether the staged processes can replace the old ones.
type readiness struct {
	store                                   objstore.Store
	startedAt                               time.Time
	controllers, nodes, proxies, oldProxies *reportSet
}

func newReadiness(store objstore.Store, generation string) *readiness {
	return &readiness{
		store, time.Now(), newReportSet(store, generation, stagedController), newReportSet(store, generation, stagedCompute),
		newReportSet(store, generation, stagedProxy), newReportSet(store, generation, retiringProxy),
	}
}

// findBlockingReason returns what the switch waits for, or "".
func (r *readiness) findBlockingReason(ctx context.Context) (string, error) {
	// A report of a stopped process counts until the report sets have seen it unchanged for reportTimeout.
	hasObservedEnough := time.Since(r.startedAt) > reportTimeout+reportInterval
	view, viewErr := readView(ctx, r.store)
	controllers, controllersErr := r.controllers.listRunning(ctx)
	proxies, proxiesErr := r.proxies.listRunning(ctx)
	oldProxies, oldProxiesErr := r.oldProxies.listRunning(ctx)
	tokens, tokensErr := r.nodes.readSuccessorTokens(ctx)
	if err := errors.Join(viewErr, controllersErr, proxiesErr, oldProxiesErr, tokensErr); err != nil {
		return "", err
	}
	owners, cachedCount := listOwners(view), 0
	for _, owner := range owners {
		if tokens[owner.Id] != nil {
			cachedCount++
		}
	}
	switch {
	case len(controllers) == 0:
		return "a staged controller", nil
	case len(proxies) < max(len(oldProxies), 1):
		return fmt.Sprintf("staged proxies: %d of %d run", len(proxies), max(len(oldProxies), 1)), nil
	case cachedCount < len(owners):
		return fmt.Sprintf("staged compute nodes: %d of %d have loaded their caches", cachedCount, len(owners)), nil
	case view.Witnesses != nil:
		return "the old controllers to revoke their witnesses", nil
	case !hasObservedEnough:
		return "proof that the staged processes still run", nil
	}
	return "", nil
}
