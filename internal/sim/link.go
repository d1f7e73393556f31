package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"spate/internal/objstore"
)

// minRetransmissionTimeout is that of Linux. It doubles with each loss of the same segment.
const minRetransmissionTimeout = 200 * time.Millisecond

// degradedLink describes everything that a process sends, to storage too. The zero value adds nothing.
type degradedLink struct {
	delay           time.Duration
	lossProbability float64
	random          *rand.Rand
	// receivers, if not nil, limits the link to the writes to those processes.
	receivers []*Process
}

// DegradeLink delays what the process sends, and loses each transmission with lossProbability.
func (p *Process) DegradeLink(delay time.Duration, lossProbability float64) {
	p.network.update(func() {
		p.link = degradedLink{delay, lossProbability, rand.New(rand.NewPCG(xxhash.Sum64String(p.Name), 0)), nil}
	})
}

// SetTwoWayLoss loses each transmission between the process and others with lossProbability.
func (p *Process) SetTwoWayLoss(others []*Process, lossProbability float64, random *rand.Rand) {
	p.network.update(func() {
		for _, other := range others {
			p.link = degradedLink{0, lossProbability, random, append(p.link.receivers, other)}
			other.link = degradedLink{0, lossProbability, random, append(other.link.receivers, p)}
		}
	})
}

// drawLinkDelay returns the extra time that one write takes, retransmissions included. receiver is nil for storage. It requires network.mu.
func (p *Process) drawLinkDelay(receiver *Process) time.Duration {
	if p.link.receivers != nil && !slices.Contains(p.link.receivers, receiver) {
		return 0
	}
	delay := p.link.delay
	for timeout := minRetransmissionTimeout + delay; p.link.lossProbability > 0 && p.link.random.Float64() < p.link.lossProbability; timeout *= 2 {
		delay += timeout
	}
	return delay
}

func (p *Process) waitForLinkDelay(ctx context.Context, operation objstore.Operation) error {
	p.network.mu.Lock()
	delay := p.drawLinkDelay(nil)
	p.network.mu.Unlock()
	if delay == 0 {
		return nil
	}
	if operation == objstore.OpPut || operation == objstore.OpDelete {
		ctx = context.WithoutCancel(ctx) // It may take effect after its caller has given up.
	}
	select {
	case <-time.After(delay):
	case <-p.ctx.Done(): // A process that is killed awaits no retransmission.
	case <-ctx.Done():
	}
	return ctx.Err()
}

// delayUntilRetransmission postpones the overdue bytes from sender to receiver. It requires n.mu.
func (n *network) delayUntilRetransmission(sender, receiver *Process) {
	for _, s := range n.streams {
		if s.process != receiver || s.peer.process != sender || len(s.inbound) == 0 {
			continue
		}
		for timeout := minRetransmissionTimeout; s.inbound[0].arrivesAt.Before(time.Now()); timeout *= 2 {
			s.inbound[0].arrivesAt = s.inbound[0].arrivesAt.Add(timeout)
		}
	}
}
