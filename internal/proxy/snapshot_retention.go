package proxy

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/protocol"
)

// retentionInterval is a third of the lifetime of a protocol.MethodRetainSnapshot.
const retentionInterval = time.Second

// minVerificationDelay is the idle time below which a node has not verified a new snapshot.
const minVerificationDelay = 50 * time.Millisecond

// idleReader describes the last reply of a transaction that can continue on another node.
type idleReader struct {
	link                *link
	lockOwner, snapshot uint64
	repliedAt           time.Time
	// isGlobal is protocol.Snapshot.IsGlobal, which the node can establish after its reply.
	isGlobal atomic.Bool
}

// retainLostSnapshots makes every node keep the versions of the idle readers whose coordinators are lost. It asks the other
// coordinators for the verifications that their readers would need on another node.
func (p *proxy) retainLostSnapshots() {
	for ctxtime.Sleep(p.stopping, retentionInterval) {
		retention := &protocol.SnapshotRetention{ProxyId: p.id, Timestamp: math.MaxUint64, IdleSeconds: math.MaxUint64}
		unverified := map[*link][]*idleReader{}
		p.forEachClient(func(c *client) {
			if reader := c.idleReader.Load(); reader != nil && !reader.link.isUsable() {
				retention.Timestamp = min(retention.Timestamp, reader.snapshot)
				retention.IdleSeconds = min(retention.IdleSeconds, uint64(time.Since(reader.repliedAt).Seconds()))
			} else if reader != nil && !reader.isGlobal.Load() && time.Since(reader.repliedAt) >= minVerificationDelay {
				unverified[reader.link] = append(unverified[reader.link], reader)
			}
		})
		for l, readers := range unverified {
			go p.router.findGlobalSnapshots(l, readers)
		}
		if retention.Timestamp != math.MaxUint64 {
			p.router.sendRetention(retention)
		}
	}
}

func (r *router) sendRetention(retention *protocol.SnapshotRetention) {
	for _, node := range r.cluster.GetView().Nodes {
		if node.IsLive() {
			go func() {
				ctx, cancel := context.WithTimeout(r.ctx, retentionInterval)
				defer cancel()
				_ = r.pool.Call(ctx, node.GetPeer(), protocol.MethodRetainSnapshot, retention, nil) // the next interval repeats it
			}()
		}
	}
}

// findGlobalSnapshots sets isGlobal of readers, which have the link l.
func (r *router) findGlobalSnapshots(l *link, readers []*idleReader) {
	ctx, cancel := context.WithTimeout(r.ctx, retentionInterval)
	defer cancel()
	var global protocol.GlobalSnapshots
	if r.pool.Call(ctx, l.peer, protocol.MethodListGlobalSnapshots, &cluster.Empty{}, &global) != nil {
		return // the next interval repeats it
	}
	for _, reader := range readers {
		if global.Timestamps[reader.lockOwner] == reader.snapshot {
			reader.isGlobal.Store(true)
		}
	}
}
