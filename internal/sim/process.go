package sim

import (
	"context"
	"errors"
	"time"

	"spate/internal/objstore/memstore"
)

var errProcessDead = errors.New("the process is dead")

// Process is one simulated machine: its lifetime, its wall clock and its access to the network and storage.
type Process struct {
	Name string
	// Host is Name, unless the process runs on the machine of an earlier one.
	Host string
	// Store is the process's view of storage.
	Store *memstore.Client

	network *network
	ctx     context.Context
	cancel  context.CancelFunc
	// running ends when the process dies or is asked to shut down.
	running   context.Context
	terminate context.CancelFunc

	// network.mu guards the rest.
	isPaused, isDead bool
	// isPowerLoss means that the process died without closing its connections, as in a power loss.
	isPowerLoss      bool
	isCutFromStorage bool
	link             degradedLink
	clockOffset      time.Duration
	// clockStoppedAt is nonzero while the wall clock stands still.
	clockStoppedAt time.Time
}

// Context ends when the process dies.
func (p *Process) Context() context.Context { return p.ctx }

// ReadWallClock returns the process's wall clock.
func (p *Process) ReadWallClock() time.Time {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	if !p.clockStoppedAt.IsZero() {
		return p.clockStoppedAt.Add(p.clockOffset)
	}
	return time.Now().Add(p.clockOffset)
}

// JumpClock moves the wall clock by offset.
func (p *Process) JumpClock(offset time.Duration) {
	p.network.update(func() { p.clockOffset += offset })
}

// Kill ends the process. Its peers see its connections close unless isPowerLoss is set.
func (p *Process) Kill(isPowerLoss bool) {
	p.network.update(func() {
		if !p.isDead {
			p.isDead = true
			p.isPowerLoss = isPowerLoss
			p.isPaused = false
		}
	})
	p.cancel()
}

// Terminate asks a controller to shut down, as SIGTERM does.
func (p *Process) Terminate() { p.terminate() }

// IsDead reports whether the process has ended.
func (p *Process) IsDead() bool { return p.ctx.Err() != nil }

// Pause holds back all input and output of the process, and with stopsClock its wall clock too. Its
// goroutines and timers keep running, which no other process can observe before Resume.
func (p *Process) Pause(stopsClock bool) {
	p.network.update(func() {
		p.isPaused = !p.isDead
		if stopsClock && p.clockStoppedAt.IsZero() {
			p.clockStoppedAt = time.Now()
		}
	})
}

// IsPaused reports whether the process is between Pause and Resume.
func (p *Process) IsPaused() bool {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	return p.isPaused
}

// Resume undoes Pause. A stopped clock continues from where it stopped.
func (p *Process) Resume() {
	p.network.update(func() {
		p.isPaused = false
		if !p.clockStoppedAt.IsZero() {
			p.clockOffset -= time.Since(p.clockStoppedAt)
			p.clockStoppedAt = time.Time{}
		}
	})
}

// SetCut holds back, or delivers again, what the process sends to target.
func (p *Process) SetCut(target *Process, isCut bool) {
	p.network.update(func() {
		if p.network.hasBackoff && !isCut {
			p.network.delayUntilRetransmission(p, target)
		}
		p.network.isCut[[2]*Process{p, target}] = isCut
	})
}

// SetTwoWayCuts is SetCut in both directions between the process and each of others.
func (p *Process) SetTwoWayCuts(others []*Process, isCut bool) {
	for _, other := range others {
		p.SetCut(other, isCut)
		other.SetCut(p, isCut)
	}
}

// SetCutFromStorage holds back, or delivers again, the process's storage requests and their replies.
func (p *Process) SetCutFromStorage(isCut bool) {
	p.network.update(func() { p.isCutFromStorage = isCut })
}

// ResetConnections breaks the connections between the process and target, and drops their undelivered bytes.
func (p *Process) ResetConnections(target *Process) {
	p.network.update(func() {
		for _, s := range p.network.streams {
			if s.process == p && s.peer.process == target {
				s.isReset = true
				s.peer.isReset = true
			}
		}
	})
}

// waitForStorage delays a storage request even past its timeout, as a paused machine does.
func (p *Process) waitForStorage() error {
	n := p.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.waitUntil(p.ctx, func() bool { return !p.isPaused && !p.isCutFromStorage }) != nil || p.isDead {
		return errProcessDead
	}
	return nil
}
