package upgrade

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/controller"
	"spate/internal/controller/provision"
)

const (
	// drainTimeout covers the shutdown of a proxy whose requests do not end. The fence then ends them.
	drainTimeout     = retirementDelay + reconnectionDelay + 2750*time.Millisecond
	provisionTimeout = 30 * time.Second
)

// RunController is controller.Run for a member. A staged controller first starts the staged nodes and makes the switch, and a retiring
// one stops before the switch, so that its updates of the cluster state do not delay that.
func (m *Member) RunController(ctx context.Context, config controller.Config) (err error) {
	if m.IsStaged(m.GetUpgrade()) {
		if config.Takeover, err = m.stageController(ctx, config.Provisioner); err != nil {
			return err
		}
	}
	config.Generation = m.generation
	config.IsRetiring = func() bool { return m.IsRetiring(m.GetUpgrade()) }
	runCtx, stop := context.WithCancel(ctx)
	var retirement sync.WaitGroup
	retirement.Go(func() {
		defer stop()
		m.waitForRetirement(runCtx)
	})
	err = controller.Run(runCtx, config)
	stop()
	if retirement.Wait(); err == nil {
		<-ctx.Done() // An earlier exit would make a supervisor start the process again.
	}
	return err
}

// waitForRetirement returns once the switch needs nothing more of an old controller.
func (m *Member) waitForRetirement(ctx context.Context) {
	_, _ = m.WaitUntil(ctx, func(u *cluster.Upgrade) bool { return m.IsRetiring(u) && u.Phase == cluster.Switching })
	for delay := retirementDelay; ctxtime.Sleep(ctx, delay); delay = switchingPollInterval {
		if view, err := readView(ctx, m.store); err == nil && view.Witnesses == nil {
			return
		}
	}
}

// stageController returns once the cluster belongs to the generation of m. provisioner may be nil.
func (m *Member) stageController(ctx context.Context, provisioner provision.Provisioner) (takeover controller.Takeover, err error) {
	m.logger.Info("the controller is staged")
	controllers, nodes, proxies := newReportSet(m.store, m.generation, stagedController), newReportSet(m.store, m.generation, stagedCompute), newReportSet(m.store, m.generation, retiringProxy)
	readTokens := func(ctx context.Context) {
		if tokens, err := nodes.readSuccessorTokens(ctx); err == nil {
			takeover.SuccessorTokens = tokens
		}
	}
	current, err := m.runUntil(ctx, m.hasSwitchBegun, func(ctx context.Context) {
		controllers.writeReport(ctx, report{})
		readTokens(ctx)
		_, _ = proxies.listRunning(ctx) // The switch does not wait for those that have stopped by then.
		// The first report of a controller that started at the same time may be late.
		if provisioner != nil && controllers.sequence > 1 && controllers.getRank(ctx) == 0 {
			if err := m.startStagedNodes(ctx, provisioner); err != nil && ctx.Err() == nil {
				m.logger.Warn("the staged nodes could not be started", "error", err)
			}
		}
	})
	if err != nil {
		return takeover, err
	}
	start := time.Now()
	readTokens(ctx)
	ctxtime.Sleep(ctx, retirementDelay-time.Since(start))
	for m.IsStaged(m.GetUpgrade()) && time.Since(start) < drainTimeout {
		if names, err := proxies.listRunning(ctx); err == nil && len(names) == 0 || !ctxtime.Sleep(ctx, switchingPollInterval) {
			break
		}
	}
	for m.IsStaged(m.GetUpgrade()) {
		if err = current.Switch(ctx, m.store, false); !errors.Is(err, cluster.ErrHasWitnesses) {
			break
		}
		m.logger.Warn("the switch waits", "cause", err)
		if !ctxtime.Sleep(ctx, reportInterval) {
			return takeover, context.Cause(ctx)
		}
		err = nil
	}
	takeover.SwitchedAt = time.Now()
	return takeover, err
}

// startStagedNodes starts one instance for each old node.
func (m *Member) startStagedNodes(ctx context.Context, provisioner provision.Provisioner) error {
	ctx, cancel := context.WithTimeout(ctx, provisionTimeout)
	defer cancel()
	view, err := readView(ctx, m.store)
	if err != nil {
		return err
	}
	instances, err := provisioner.List(ctx)
	if err != nil {
		return err
	}
	errs := make([]error, max(len(listOwners(view))-len(instances), 0))
	var starts sync.WaitGroup
	for index := range errs {
		starts.Go(func() {
			errs[index] = provisioner.Start(ctx, fmt.Sprintf("compute-%d-%08x", view.Term+1, rand.Uint32()))
		})
	}
	starts.Wait()
	return errors.Join(errs...)
}
