package upgrade

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
)

const (
	// An old proxy disconnects its clients reconnectionDelay after it has stopped listening. By then every other one has too, and a
	// new one has its port.
	reconnectionDelay = stagedPollInterval + 100*time.Millisecond
	bindInterval      = time.Millisecond
	// After bindWarningDelay, a proxy logs each failed attempt, and makes one per slowBindInterval.
	bindWarningDelay = 10 * time.Second
	slowBindInterval = time.Second
	// serviceTimeout bounds how long the clients of a new proxy wait in its backlog for the first owners.
	serviceTimeout = 10 * time.Second
)

// RunProxy calls serve with the result of listen. A staged proxy may have the address of an old one: it listens as soon as that has
// stopped to, and its clients wait in the backlog until the new nodes serve. For a retiring proxy, the switch ends the context of serve.
func (m *Member) RunProxy(ctx context.Context, listen func() (net.Listener, error), serve func(context.Context, net.Listener) error) error {
	open := listen
	if m.IsStaged(m.GetUpgrade()) {
		open = func() (net.Listener, error) { return m.stageProxy(ctx, listen) }
	}
	listener, err := open()
	if err != nil {
		return err
	}
	serveCtx, stopServing := context.WithCancel(ctx)
	reportCtx, stopReports := context.WithCancel(ctx)
	var proxies *reportSet
	var retirement sync.WaitGroup
	retirement.Go(func() {
		proxies = m.retireProxy(reportCtx, func() {
			_ = listener.Close() // serve closes it again.
			ctxtime.Sleep(ctx, reconnectionDelay)
			stopServing()
		})
	})
	err = serve(serveCtx, listener)
	stopServing()
	stopReports()
	if retirement.Wait(); proxies != nil && err == nil {
		_ = m.store.Delete(ctx, []string{proxies.ownName}) // Otherwise the switch waits for drainTimeout.
		<-ctx.Done()                                       // An earlier exit would make a supervisor start the process again.
	}
	return err
}

// retireProxy reports the proxy during each upgrade, until ctx ends. It returns a report set if it has called disconnect.
func (m *Member) retireProxy(ctx context.Context, disconnect func()) *reportSet {
	for {
		pending, err := m.WaitUntil(ctx, m.IsRetiring)
		if err != nil {
			return nil
		}
		proxies := newReportSet(m.store, pending.Generation, retiringProxy)
		stopReports := startSteps(ctx, func(ctx context.Context) { proxies.writeReport(ctx, report{}) })
		next, err := m.WaitUntil(ctx, func(u *cluster.Upgrade) bool { return u.Phase != cluster.Staged || u.Generation != pending.Generation })
		if err == nil && next.Phase == cluster.Switching && next.Generation == pending.Generation && ctxtime.Sleep(ctx, retirementDelay) {
			m.logger.Info("the proxy disconnects its clients for an upgrade")
			disconnect()
			<-ctx.Done()
			stopReports()
			return proxies
		}
		if stopReports(); ctx.Err() != nil {
			return nil
		}
	}
}

func (m *Member) stageProxy(ctx context.Context, listen func() (net.Listener, error)) (net.Listener, error) {
	if err := CheckListen(listen); err != nil {
		return nil, err
	}
	m.logger.Info("the proxy is staged")
	proxies := newReportSet(m.store, m.generation, stagedProxy)
	if _, err := m.runUntil(ctx, m.hasSwitchBegun, func(ctx context.Context) { proxies.writeReport(ctx, report{}) }); err != nil {
		return nil, err
	}
	listener, err := ListenWhenFree(ctx, listen)
	if err != nil {
		return nil, err
	}
	if _, err := m.WaitUntil(ctx, m.isCurrent); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	ctx, cancel := context.WithTimeout(ctx, serviceTimeout)
	defer cancel()
	_ = waitForService(ctx, m.store) // The clients then get the errors of an unavailable partition.
	return listener, nil
}

// CheckListen returns the error of listen that the end of the old generation would not remove.
func CheckListen(listen func() (net.Listener, error)) error {
	listener, err := listen()
	if err == nil {
		return listener.Close()
	} else if errors.Is(err, syscall.EADDRINUSE) {
		return nil
	}
	return err
}

// ListenWhenFree repeats listen while a process of the old generation may still have its address. A paused one can keep it for any time.
func ListenWhenFree(ctx context.Context, listen func() (net.Listener, error)) (net.Listener, error) {
	for start, interval := time.Now(), bindInterval; ; {
		listener, err := listen()
		if !errors.Is(err, syscall.EADDRINUSE) || !ctxtime.Sleep(ctx, interval) {
			return listener, err
		} else if time.Since(start) > bindWarningDelay {
			slog.Warn("waiting for another process to release the address; end it if it is a paused proxy", "error", err)
			interval = slowBindInterval
		}
	}
}
