// Package upgrade hands a running cluster over to a new generation of processes, which may have another build and other credentials.
// The generations never connect to each other. They share only cluster.Upgrade and their reports, and the new one reads what the old
// one has stored. journal/decisions/upgrade.md has the reasons.
package upgrade

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/objstore"
)

const (
	// A process reads cluster.Upgrade at an interval that depends on its phase.
	idlePollInterval      = time.Second
	stagedPollInterval    = 250 * time.Millisecond
	switchingPollInterval = 25 * time.Millisecond
	// retirementDelay lets every staged process see that the switch has begun, while the old ones still serve.
	retirementDelay = 2*stagedPollInterval + 100*time.Millisecond
)

// ErrRetired reports that the generation of a process has ended.
var ErrRetired = errors.New("an upgrade has replaced this process, or its own upgrade was abandoned")

// Member is the part that one process has in upgrades.
type Member struct {
	store                 objstore.Store
	clusterID, generation string
	logger                *slog.Logger

	mu      sync.Mutex
	current *cluster.Upgrade
	// changed is closed and replaced with current.
	changed chan struct{}
}

// NewMember returns a member of generation.
func NewMember(ctx context.Context, store objstore.Store, generation string, logger *slog.Logger) (*Member, error) {
	store = objstore.NewReliable(store)
	clusterID, current, err := readUpgrade(ctx, store)
	return &Member{store: store, logger: logger, clusterID: clusterID, generation: generation, current: current, changed: make(chan struct{})}, err
}

func readUpgrade(ctx context.Context, store objstore.Store) (clusterID string, _ *cluster.Upgrade, _ error) {
	root, err := cluster.ReadRoot(ctx, store)
	if err != nil {
		return "", nil, err
	}
	current, err := cluster.ReadUpgrade(ctx, store, root.Identity.GetId())
	return root.Identity.GetId(), current, err
}

// Run follows the upgrades until ctx ends, or returns ErrRetired.
func (m *Member) Run(ctx context.Context) error {
	for current := m.GetUpgrade(); !m.isRetired(current); {
		interval := idlePollInterval
		switch current.Phase {
		case cluster.Staged:
			interval = stagedPollInterval
		case cluster.Switching:
			interval = switchingPollInterval
		}
		if !ctxtime.Sleep(ctx, interval) {
			return context.Cause(ctx)
		}
		next, err := cluster.ReadUpgrade(ctx, m.store, m.clusterID)
		if err != nil {
			m.logger.Debug("the upgrade could not be read", "error", err)
		} else if next.Phase != current.Phase || next.Generation != current.Generation {
			m.mu.Lock()
			close(m.changed)
			current, m.current, m.changed = next, next, make(chan struct{})
			m.mu.Unlock()
		}
	}
	return ErrRetired
}

// GetUpgrade returns the last upgrade that m has read.
func (m *Member) GetUpgrade() *cluster.Upgrade {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.current
}

// WaitUntil returns the first upgrade that satisfies condition. It needs Run.
func (m *Member) WaitUntil(ctx context.Context, condition func(*cluster.Upgrade) bool) (*cluster.Upgrade, error) {
	for {
		m.mu.Lock()
		current, changed := m.current, m.changed
		m.mu.Unlock()
		if condition(current) {
			return current, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// runUntil calls step every reportInterval, in the background, until an upgrade satisfies condition. It returns that upgrade.
func (m *Member) runUntil(ctx context.Context, condition func(*cluster.Upgrade) bool, step func(context.Context)) (*cluster.Upgrade, error) {
	defer startSteps(ctx, step)()
	return m.WaitUntil(ctx, condition)
}

// startSteps calls step at once and then every reportInterval. stop returns once no call is running.
func startSteps(ctx context.Context, step func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var steps sync.WaitGroup
	steps.Go(func() {
		for step(ctx); ctxtime.Sleep(ctx, reportInterval); {
			step(ctx)
		}
	})
	return func() { cancel(); steps.Wait() }
}

// IsStaged reports whether m waits to take over in u.
func (m *Member) IsStaged(u *cluster.Upgrade) bool {
	return u.IsPending() && u.Generation == m.generation
}

// IsRetiring reports whether u is about to replace m.
func (m *Member) IsRetiring(u *cluster.Upgrade) bool { return u.IsPending() && u.From == m.generation }

func (m *Member) isCurrent(u *cluster.Upgrade) bool {
	if u.Phase == cluster.Done {
		return u.Generation == m.generation
	}
	return u.Phase == "" || u.From == m.generation
}

func (m *Member) isRetired(u *cluster.Upgrade) bool { return !m.isCurrent(u) && !m.IsStaged(u) }

// hasSwitchBegun reports whether a staged member can no longer be abandoned.
func (m *Member) hasSwitchBegun(u *cluster.Upgrade) bool {
	return m.isCurrent(u) || m.IsStaged(u) && u.Phase == cluster.Switching
}

// readView reads with a new client, because each follows one generation.
func readView(ctx context.Context, store objstore.Store) (*cluster.View, error) {
	return cluster.NewClient(store, nil).Refresh(ctx)
}

// listOwners returns the nodes that get a successor, ascending by ID.
func listOwners(view *cluster.View) (nodes []*cluster.Node) {
	for _, node := range view.Nodes {
		if node.State == cluster.NodeState_SERVING {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// waitForService returns once a live node has acquired each range.
func waitForService(ctx context.Context, store objstore.Store) error {
	for client := cluster.NewClient(store, nil); ; {
		view, err := client.Refresh(ctx)
		if err != nil {
			return err
		}
		isServed := true
		for _, current := range view.Ranges {
			isServed = isServed && !current.IsPending() && view.GetNode(current.Owner).IsLive()
		}
		if isServed {
			return nil
		} else if !ctxtime.Sleep(ctx, switchingPollInterval) {
			return context.Cause(ctx)
		}
	}
}
