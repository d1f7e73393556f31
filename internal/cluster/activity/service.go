// Package activity collects the slow statements and the lock waits of all compute nodes, and the sessions of all proxies.
package activity

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"spate/internal/cluster"
	"spate/internal/kv"
	"spate/internal/rpc"
)

const methodReport rpc.Method = 176 // Request, Report

const (
	// MaxLockWaits bounds the lock waits that one node reports.
	MaxLockWaits = 1000
	// LongLockWait is the wait of one operation from which CollectLongLockWaits reports it.
	LongLockWait = 3 * time.Second
	// reportTimeout bounds the wait for one node.
	reportTimeout = 5 * time.Second
)

// Service reports on one node, and queries all.
type Service struct {
	ProxyDirectory
	SlowLog SlowLog
	Pool    *rpc.Pool
	Cluster *cluster.Client
	// Timeout, if not 0, replaces reportTimeout.
	Timeout time.Duration
	// ListLockWaits returns the waits on this node, without statements. With isLongOnly, it omits those below LongLockWait.
	ListLockWaits func(isLongOnly bool) []*LockWait
	// FindStatements returns the statements of the transactions with priorities that this node coordinates.
	FindStatements func(priorities []uint64) map[uint64]*Statement
	// FindLockHolders returns Report.HolderProcessIds.
	FindLockHolders func(lockedKeys [][]byte) []uint32
}

// Register adds the methods of s to handlers.
func (s *Service) Register(handlers *rpc.Handlers) {
	rpc.Handle(handlers, MethodAwaitCommand, s.awaitCommand)
	rpc.Handle(handlers, methodReport, func(_ context.Context, request *Request) (*Report, error) {
		report := &Report{}
		if request.IncludesSlowStatements {
			report.SlowStatements = s.SlowLog.list()
		}
		if request.IncludesLockWaits {
			report.LockWaits = s.ListLockWaits(request.IsLongOnly)
		}
		if len(request.Priorities) > 0 {
			report.Statements = s.FindStatements(request.Priorities)
		}
		if len(request.LockedKeys) > 0 {
			report.HolderProcessIds = s.FindLockHolders(request.LockedKeys)
		}
		return report, nil
	})
}

// queryNodes sends each live node the result of newRequest, unless that is nil.
func (s *Service) queryNodes(ctx context.Context, newRequest func(node uint64) *Request) (reports map[uint64]*Report, unresponsiveNodes []uint64) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(s.Timeout, reportTimeout))
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	reports = map[uint64]*Report{}
	for _, node := range s.Cluster.GetView().GetNodes() {
		if request := newRequest(node.Id); request != nil && node.IsLive() {
			calls.Go(func() {
				report := &Report{}
				err := s.Pool.Call(ctx, node.GetPeer(), methodReport, request, report)
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					reports[node.Id] = report
				} else {
					unresponsiveNodes = append(unresponsiveNodes, node.Id)
				}
			})
		}
	}
	calls.Wait()
	slices.Sort(unresponsiveNodes)
	return reports, unresponsiveNodes
}

// CollectSlowStatements returns the slow statements of the nodes that respond.
func (s *Service) CollectSlowStatements(ctx context.Context) (statements []*SlowStatement, unresponsiveNodes []uint64) {
	reports, unresponsiveNodes := s.queryNodes(ctx, func(uint64) *Request { return &Request{IncludesSlowStatements: true} })
	for node, report := range reports {
		for _, statement := range report.SlowStatements {
			statement.Node, statements = node, append(statements, statement)
		}
	}
	return statements, unresponsiveNodes
}

// CollectLockWaits returns the lock waits of the nodes that respond. A transaction that has ended meanwhile, or that
// no client runs, has no statement. That of an idle session with an advisory lock has only ProcessId.
func (s *Service) CollectLockWaits(ctx context.Context) (waits []*LockWait, unresponsiveNodes []uint64) {
	return s.collectLockWaits(ctx, &Request{IncludesLockWaits: true})
}

// CollectLongLockWaits is CollectLockWaits for the waits of at least LongLockWait. It does not delay a node that has none.
func (s *Service) CollectLongLockWaits(ctx context.Context) (waits []*LockWait, unresponsiveNodes []uint64) {
	return s.collectLockWaits(ctx, &Request{IncludesLockWaits: true, IsLongOnly: true})
}

func (s *Service) collectLockWaits(ctx context.Context, request *Request) (waits []*LockWait, unresponsiveNodes []uint64) {
	reports, unresponsiveNodes := s.queryNodes(ctx, func(uint64) *Request { return request })
	var transactions []*Transaction
	for _, report := range reports {
		for _, wait := range report.LockWaits {
			waits, transactions = append(waits, wait), append(transactions, wait.Waiter, wait.Blocker)
		}
	}
	requests := map[uint64]*Request{}
	for _, transaction := range transactions {
		if reports[transaction.Coordinator] != nil {
			requests[transaction.Coordinator] = &Request{Priorities: append(requests[transaction.Coordinator].GetPriorities(), transaction.Priority)}
		}
	}
	keyIndexes := map[*Transaction]int{}
	for _, wait := range waits {
		if request := requests[wait.Blocker.Coordinator]; request != nil && wait.Blocker.Priority == kv.OldestPriority {
			keyIndexes[wait.Blocker] = len(request.LockedKeys)
			request.LockedKeys = append(request.LockedKeys, wait.Key)
		}
	}
	reports, _ = s.queryNodes(ctx, func(node uint64) *Request { return requests[node] })
	for _, transaction := range transactions {
		transaction.Statement = reports[transaction.Coordinator].GetStatements()[transaction.Priority]
	}
	for blocker, index := range keyIndexes {
		if processIDs := reports[blocker.Coordinator].GetHolderProcessIds(); index < len(processIDs) && processIDs[index] != 0 {
			blocker.Statement = &Statement{ProcessId: processIDs[index]}
		}
	}
	return waits, unresponsiveNodes
}
