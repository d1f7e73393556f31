// Package coordinator implements kv.Txn. A Txn has one participant on each node that it uses, its own included, and drives each
// through the same wire.Operation. It reaches that of its own node through participant.Local, and is called back only through
// participant.Coordinator and interceptor.Transaction (callbacks.go). It takes no lock of the participants.
package coordinator

import (
	sync "sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"spate/internal/admission/credit"
	"spate/internal/cluster"
	"spate/internal/rpc"
	"spate/internal/txn/clockround"
	"spate/internal/txn/host"
	"spate/internal/txn/interceptor"
	"spate/internal/txn/participant"
)

// DB starts the transactions that one node coordinates.
type DB struct {
	*host.Host
	participants *participant.Engine
	rounds       *clockround.Service
	sampler      transactionSampler
	_            cpu.CacheLinePad

	senders      credit.Senders
	interceptors interceptor.Shared
	sharedRows   sharedRowTable
	votes        voteTable
	// undeliveredRequests holds the request IDs of IsDeliveringOutcome.
	undeliveredRequests sync.Map
	lastHashedCatalog   atomic.Pointer[hashedCatalog]
	// storedCommit is the commit timestamp that storedOutcomeRead has last found.
	storedCommit      atomic.Uint64
	storedOutcomeRead *cluster.SharedRead
	// releaseWaiterCount counts the transactions in waitForOwner that this node itself has refused.
	releaseWaiterCount atomic.Int32
}

// NewDB takes the parts of the same node.
func NewDB(h *host.Host, participants *participant.Engine, rounds *clockround.Service) *DB {
	return &DB{Host: h, participants: participants, rounds: rounds, interceptors: interceptor.Shared{Host: h}, storedOutcomeRead: cluster.NewSharedRead()}
}

// Register adds the handlers for the credits of other nodes.
func (db *DB) Register(handlers *rpc.Handlers) { db.senders.Register(handlers) }
