package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/vote"
)

// inDoubt is a transaction that a sealed log prepares and does not decide.
type inDoubt struct {
	*nodestate.Prepared
	// timestamp is the log's vote, before dependencies raise it.
	timestamp hlc.Timestamp
	// dependencies holds those that are in doubt too. The others have committed.
	dependencies  []*inDoubt
	hasDependents bool

	// commit, which is 0 for an abort, is valid once decided is closed.
	commit     hlc.Timestamp
	decided    chan struct{}
	decideOnce sync.Once
}

func listInDoubt(state *nodestate.State) map[vote.TransactionID]*inDoubt {
	all := make(map[vote.TransactionID]*inDoubt, len(state.Prepared))
	for id, prepared := range state.Prepared {
		all[id] = &inDoubt{Prepared: prepared, timestamp: state.GetVoteTimestamp(prepared), decided: make(chan struct{})}
	}
	for _, transaction := range all {
		for _, named := range transaction.Record.Dependencies {
			if dependency := all[named.GetTransactionID()]; dependency != nil {
				transaction.dependencies = append(transaction.dependencies, dependency)
				dependency.hasDependents = true
			}
		}
	}
	return all
}

// waitForVote returns the sealed node's vote once the dependencies are decided, or 0 if one has aborted.
func (t *inDoubt) waitForVote(ctx context.Context) (hlc.Timestamp, error) {
	timestamp := t.timestamp
	for _, dependency := range t.dependencies {
		select {
		case <-dependency.decided:
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
		if dependency.commit == 0 {
			return 0, nil
		}
		timestamp = max(timestamp, dependency.commit+1)
	}
	return timestamp, nil
}

// resolveInDoubt decides every transaction that the log of node leaves in doubt, and raises the floor to their commits.
func (s *Service) resolveInDoubt(ctx context.Context, node uint64, log *sealedLog) error {
	group, groupCtx := errgroup.WithContext(ctx)
	for _, transaction := range log.prepared {
		group.Go(func() error { return s.resolveTransaction(groupCtx, node, transaction) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, transaction := range log.prepared {
		log.raiseFloor(transaction.commit)
	}
	return nil
}

// newResolution must follow resolveInDoubt.
func (l *sealedLog) newResolution() *Resolution {
	resolution := &Resolution{Floor: l.raiseFloor(0)}
	// A dependent's versions must follow those of its dependencies, which have lower proposals.
	for _, transaction := range slices.SortedFunc(maps.Values(l.prepared), func(a, b *inDoubt) int { return cmp.Compare(a.Proposal, b.Proposal) }) {
		outcome := &nodestate.Decision{Coordinator: transaction.Record.Coordinator, Start: transaction.Record.Start, CommitTimestamp: transaction.commit}
		resolution.Outcomes = append(resolution.Outcomes, outcome)
	}
	return resolution
}

// resolveTransaction asks the other participants first, so that a chain of dependencies costs one round of queries.
func (s *Service) resolveTransaction(ctx context.Context, node uint64, transaction *inDoubt) error {
	record := transaction.Record
	commit, err := s.resolver.Resolve(ctx, record.GetTransactionID(), record.Participants, node, transaction.Proposal)
	if err != nil {
		return err
	}
	ownVote, err := transaction.waitForVote(ctx)
	switch {
	case err != nil:
	case ownVote == 0:
		commit = 0
	case commit != 0:
		commit = max(commit, ownVote)
	case transaction.hasDependents:
		err = s.proveUnrecovered(ctx, node)
	}
	if err == nil {
		transaction.decideOnce.Do(func() {
			transaction.commit = commit
			close(transaction.decided)
		})
	}
	return err
}

// proveUnrecovered fails if another controller has recovered node. The participants may then have forgotten a
// commit, and the false abort would reach other nodes through the votes for its dependents.
func (s *Service) proveUnrecovered(ctx context.Context, node uint64) error {
	view, err := cluster.NewClient(s.store, nil).Refresh(ctx)
	if err == nil && view.GetNode(node).GetState() != cluster.NodeState_SEALED {
		return fmt.Errorf("node %d is no longer in state SEALED", node)
	}
	return err
}
