package vote

import (
	"context"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/rpc"
)

// MethodRevoke takes a Revocation and returns a Revoked.
const MethodRevoke rpc.Method = 95

// revokeTimeout is short, so that a caller soon notices that the holder has been sealed.
const revokeTimeout = 200 * time.Millisecond

// Revoke sends revocation to holder, which may be nil, and returns the timestamp of its reply.
func Revoke(ctx context.Context, pool *rpc.Pool, holder *cluster.Node, revocation *Revocation) (hlc.Timestamp, error) {
	if holder == nil || !holder.IsLive() {
		return 0, rpc.ErrUnreachable
	}
	ctx, cancel := context.WithTimeout(ctx, revokeTimeout)
	defer cancel()
	revoked := &Revoked{}
	if err := pool.Call(ctx, holder.GetPeer(), MethodRevoke, revocation, revoked); err != nil {
		return 0, err
	}
	return revoked.Timestamp, nil
}
