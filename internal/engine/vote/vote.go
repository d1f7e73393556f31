// Package vote determines the outcome of a transaction on several nodes from its participants' votes (I9).
package vote

import (
	"context"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/rpc"
)

// MethodQuery takes a Query and returns a Vote.
const MethodQuery rpc.Method = 64

const (
	queryTimeout = time.Second
	retryDelay   = 20 * time.Millisecond
)

// TransactionID is the coordinator's node ID and a timestamp that it issued.
type TransactionID struct {
	Coordinator uint64
	Start       hlc.Timestamp
}

// Resolver collects votes.
type Resolver struct {
	Pool    *rpc.Pool
	GetView func() *cluster.View
	// QuerySealed responds from the log of a node that is sealing or beyond.
	QuerySealed func(ctx context.Context, query *Query) (*Vote, error)
}

// Resolve returns the commit timestamp of a transaction that node prepared durably at proposal, or 0 if
// it aborted. It retries until ctx ends.
//
// A participant forgets a commit once every other has durably resolved it, and then responds with REFUSED. So
// a result of 0 is valid only if node's part had not been resolved elsewhere: a live node must prove
// afterwards that it is unfenced, and a recovery must win the update of the cluster state.
func (r *Resolver) Resolve(ctx context.Context, id TransactionID, participants []uint64, node uint64, proposal hlc.Timestamp) (hlc.Timestamp, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	votes, expected := make(chan *Vote, len(participants)), 0
	for _, participant := range participants {
		if participant != node {
			expected++
			go func() {
				votes <- r.waitForVote(ctx, &Query{Node: participant, Coordinator: id.Coordinator, Start: id.Start})
			}()
		}
	}
	commit := proposal
	for range expected {
		switch vote := <-votes; {
		case vote == nil:
			return 0, context.Cause(ctx)
		case vote.Status == Vote_PREPARED:
			commit = max(commit, vote.Timestamp)
		case vote.Status == Vote_COMMITTED:
			return vote.Timestamp, nil
		default:
			return 0, nil
		}
	}
	return commit, nil
}

// waitForVote returns nil if ctx ends first.
func (r *Resolver) waitForVote(ctx context.Context, query *Query) *Vote {
	for ctx.Err() == nil {
		if vote, err := r.queryOnce(ctx, query); err == nil {
			return vote
		}
		time.Sleep(retryDelay)
	}
	return nil
}

func (r *Resolver) queryOnce(ctx context.Context, query *Query) (*Vote, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	if node := r.GetView().GetNode(query.Node); node != nil && node.IsLive() {
		vote := &Vote{}
		return vote, r.Pool.Call(ctx, node.GetPeer(), MethodQuery, query, vote)
	}
	return r.QuerySealed(ctx, query)
}
