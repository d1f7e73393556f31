package proxy

import (
	"context"
	"math"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/protocol"
)

// retentionInterval is a third of the lifetime of a protocol.MethodRetainSnapshot.
const retentionInterval = time.Second

// idleReader describes the last reply of a transaction that can continue on another node.
type idleReader struct {
	link      *link
	snapshot  uint64
	repliedAt time.Time
}

// retainLostSnapshots makes every node keep the versions of the idle readers whose coordinators are lost.
func (p *proxy) retainLostSnapshots() {
	for ctxtime.Sleep(p.stopping, retentionInterval) {
		retention := &protocol.SnapshotRetention{ProxyId: p.id, Timestamp: math.MaxUint64, IdleSeconds: math.MaxUint64}
		p.forEachClient(func(c *client) {
			if reader := c.idleReader.Load(); reader != nil && !reader.link.isUsable() {
				retention.Timestamp = min(retention.Timestamp, reader.snapshot)
				retention.IdleSeconds = min(retention.IdleSeconds, uint64(time.Since(reader.repliedAt).Seconds()))
			}
		})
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
