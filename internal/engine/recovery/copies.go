package recovery

import (
	"context"

	"golang.org/x/sync/errgroup"

	"spate/internal/base/ctxtime"
	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/vote"
)

// revokeCopies takes back the read copies that node leased, and raises the floor of its log above their uses. Its
// successors know nothing of them.
func (s *Service) revokeCopies(ctx context.Context, node uint64, log *sealedLog) error {
	group, groupCtx := errgroup.WithContext(ctx)
	for _, holder := range log.state.CopyHolders {
		group.Go(func() error {
			for {
				if timestamp, err := s.revokeAtHolder(groupCtx, node, holder); err == nil {
					log.raiseFloor(timestamp)
					return nil
				} else if !ctxtime.Sleep(groupCtx, revokeRetryDelay) {
					return err
				}
			}
		})
	}
	return group.Wait()
}

func (s *Service) revokeAtHolder(ctx context.Context, owner, holder uint64) (hlc.Timestamp, error) {
	node := s.cluster.GetView().GetNode(holder)
	switch {
	case node == nil: // it was removed below the owner's floor
		return 0, nil
	case node.State == cluster.NodeState_RECOVERED:
		return node.Checkpoint.GetTimestamp(), nil
	case node.State != cluster.NodeState_SEALED:
		return vote.Revoke(ctx, s.resolver.Pool, node, &vote.Revocation{Owner: owner})
	}
	// Two sealed nodes may hold each other's copies, so this cannot wait until the holder is recovered.
	// It passes no witness check either: only a controller that is a witness recovers nodes.
	log, err := s.loadSealed(ctx, node)
	if err == nil {
		err = s.resolveInDoubt(ctx, holder, log)
	}
	if err != nil {
		return 0, err
	}
	return log.raiseFloor(0), nil
}
