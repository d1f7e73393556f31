package sim

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// convergenceDelay is long enough for an operation that nothing blocks, and too short for a failover.
const convergenceDelay = 200 * time.Millisecond

// scenario is a scripted test on three nodes. Node i starts as the owner of account i, whose amount is 0. The
// last node also owns the catalog.
type scenario struct {
	*Cluster
	t     *testing.T
	nodes []*Node
}

func runScenario(t *testing.T, test func(*testing.T, *scenario)) {
	runScenarioWithOptions(t, getScenarioOptions(), test)
}

// runScenarioWithLastingCut is for a cut between two nodes that must last for seconds. Their reports would end it by a seal.
func runScenarioWithLastingCut(t *testing.T, test func(*testing.T, *scenario)) {
	options := getScenarioOptions()
	options.OmitsPeerReports = true
	runScenarioWithOptions(t, options, test)
}

func getScenarioOptions() Options {
	return Options{Seed: *firstSeed, NodeCount: 3, MemoryBytes: 64 << 20, IgnoresStop: true}
}

func runScenarioWithOptions(t *testing.T, options Options, test func(*testing.T, *scenario)) {
	Run(t, options, func(t *testing.T, c *Cluster) {
		s := &scenario{Cluster: c, t: t, nodes: c.ListNodes()}
		c.Split(t, encodeRoute(0), encodeRoute(1), encodeRoute(2))
		s.move(c.State.GetView().Ranges[0].Start, s.nodes[2])
		for account, node := range s.nodes {
			s.move(encodeRoute(int64(account)), node)
			s.write(int64(account), 0)
		}
		time.Sleep(convergenceDelay)
		test(t, s)
	})
}

func getAccountKey(account int64) []byte { return encodeKey(accountIndex, account) }

func (s *scenario) getView() *cluster.View {
	view, err := s.State.Refresh(s.ctx)
	require.NoError(s.t, err)
	return view
}

// move moves the partition of route. The controller may split or merge it between the lookup of its ID and the request.
func (s *scenario) move(route []byte, target *Node) {
	for {
		id := s.getView().FindRange(route).Id
		err := s.Admin.MovePartition(s.ctx, id, target.ID)
		if err == nil || s.getView().FindRange(route).Id == id {
			require.NoError(s.t, err)
			return
		}
		require.ErrorContains(s.t, err, "a split or merge gives partitions new IDs")
	}
}

// findNode returns nil if the node has not started yet.
func (s *scenario) findNode(id uint64) *Node {
	for _, node := range s.ListAllNodes() {
		if node.ID == id {
			return node
		}
	}
	return nil
}

// waitForOwner returns the owner of account, once that is a ready node other than excluded.
func (s *scenario) waitForOwner(account int64, excluded *Node) (owner *Node) {
	WaitUntil(s.t, "the account has a ready owner", func() bool {
		view := s.getView()
		current := view.FindRange(encodeRoute(account))
		owner = s.findNode(current.Owner)
		return owner != nil && owner != excluded && !current.IsPending() && owner.IsReady() && !view.IsFenced(owner.ID)
	})
	return owner
}

func (s *scenario) waitForState(node *Node, state cluster.NodeState) {
	WaitUntil(s.t, "the node is "+state.String(), func() bool { return s.getView().GetNode(node.ID).GetState() >= state })
}

// waitForRemoval returns once the log of node has been deleted and the cluster state has forgotten it.
func (s *scenario) waitForRemoval(node *Node) {
	WaitUntil(s.t, "the node is removed", func() bool { return s.getView().GetNode(node.ID) == nil })
}

// waitForTruncation returns once every slot that node has written so far is deleted.
func (s *scenario) waitForTruncation(node *Node) {
	end := node.GetDurableSlot()
	WaitUntil(s.t, "the log is truncated", func() bool {
		// Only a checkpoint after a later record is sure to cover the last slot.
		require.NoError(s.t, runOnce(s.ctx, node.Engine, kv.Options{}, func(txn kv.Txn) error {
			return putAmount(s.ctx, txn, encodeKey(ledgerIndex, int64(slices.Index(s.nodes, node))), 0)
		}))
		time.Sleep(convergenceDelay)
		return s.getView().GetNode(node.ID).GetCollectedSlot() >= end
	})
}

func (s *scenario) getActiveController() *Process {
	address, controllers := s.getView().ControllerAddress, s.ListControllers()
	return controllers[slices.IndexFunc(controllers, func(p *Process) bool { return p.Host+":rpc-"+p.Name == address })]
}

// pauseUntilTakeover pauses the active controller and returns once the standby has replaced it.
func (s *scenario) pauseUntilTakeover(active *Process) {
	term := s.getView().Term
	active.Pause(true)
	WaitUntil(s.t, "the standby is active", func() bool { return s.getView().Term > term })
}

// setIsolated cuts a process off from the controllers and storage, but not from nodes and proxies.
func (s *scenario) setIsolated(p *Process, isIsolated bool) {
	p.SetCutFromStorage(isIsolated)
	p.SetTwoWayCuts(s.ListControllers(), isIsolated)
}

// runAtOwner commits body with the owner of account as its coordinator, and retries it after a move.
func (s *scenario) runAtOwner(account int64, body func(kv.Txn) error) {
	s.t.Helper()
	WaitUntil(s.t, "the transaction commits", func() bool {
		err := runOnce(s.ctx, s.waitForOwner(account, nil).Engine, kv.Options{}, body)
		if !isRetryable(err) {
			require.NoError(s.t, err)
		}
		return err == nil
	})
}

func (s *scenario) write(account, amount int64) {
	s.runAtOwner(account, func(txn kv.Txn) error { return putAmount(s.ctx, txn, getAccountKey(account), amount) })
}

// requireAmounts checks the accounts from 0 on.
func (s *scenario) requireAmounts(expected ...int64) {
	s.t.Helper()
	actual := make([]int64, len(expected))
	s.runAtOwner(0, func(txn kv.Txn) error {
		for account := range actual {
			value, err := txn.Get(s.ctx, getAccountKey(int64(account)), kv.ReadOptions{})
			if err != nil {
				return err
			}
			require.NotNil(s.t, value)
			actual[account] = decodeAmount(value)
		}
		return nil
	})
	require.Equal(s.t, expected, actual)
}

// requireDurableAmounts is requireAmounts before and after the death of every node.
func (s *scenario) requireDurableAmounts(expected ...int64) {
	s.t.Helper()
	s.requireAmounts(expected...)
	s.KillNodes()
	s.requireAmounts(expected...)
}

// scriptedTxn is a transaction whose read and put must succeed.
type scriptedTxn struct {
	kv.Txn
	t   *testing.T
	ctx context.Context
}

func (s *scenario) begin(coordinator *Node) *scriptedTxn {
	txn, err := coordinator.Engine.Begin(s.ctx, kv.Options{})
	require.NoError(s.t, err)
	return &scriptedTxn{txn, s.t, s.ctx}
}

func (x *scriptedTxn) read(account int64, mode kv.ReadMode) int64 {
	x.t.Helper()
	value, err := x.Get(x.ctx, getAccountKey(account), kv.ReadOptions{Mode: mode})
	require.NoError(x.t, err)
	return decodeAmount(value)
}

func (x *scriptedTxn) put(account, amount int64) *scriptedTxn {
	x.t.Helper()
	require.NoError(x.t, putAmount(x.ctx, x, getAccountKey(account), amount))
	return x
}

func (x *scriptedTxn) commit() error  { return x.Commit(x.ctx, kv.RequestRecord{}) }
func (x *scriptedTxn) confirm() error { return x.Confirm(x.ctx) }

// pendingCall is an operation that runs in the background.
type pendingCall chan error

func startCall(operation func() error) pendingCall {
	call := make(pendingCall, 1)
	go func() { call <- operation() }()
	return call
}

func (c pendingCall) requireBlocked(t *testing.T) {
	t.Helper()
	time.Sleep(convergenceDelay)
	require.Empty(t, c, "the operation must still be waiting")
}

func (c pendingCall) wait(t *testing.T) error {
	t.Helper()
	WaitUntil(t, "the operation returns", func() bool { return len(c) > 0 })
	return <-c
}

func requireRetryable(t *testing.T, cause kv.Cause, err error) {
	t.Helper()
	var retryError *kv.RetryError
	require.ErrorAs(t, err, &retryError)
	require.Equal(t, cause, retryError.Cause, err)
}

// requestMatcher selects storage requests.
type requestMatcher func(*Process, memstore.Request) bool

// matchObjects selects the requests of process, or of all if it is nil, for the objects of one kind.
func matchObjects(process *Process, operation objstore.Operation, kind layout.Kind, phase memstore.Phase) requestMatcher {
	return func(p *Process, request memstore.Request) bool {
		if process != nil && p != process || request.Operation != operation || request.Phase != phase {
			return false
		}
		_, _, isOfKind := kind.ParseName(request.Name)
		return isOfKind || slices.Contains(kind.ListPrefixes(), request.Name)
	}
}

// matchRecords selects the PUTs of log slots that hold a record for which matches returns true.
func matchRecords(process *Process, phase memstore.Phase, matches func(*nodestate.Record) bool) requestMatcher {
	return func(p *Process, request memstore.Request) bool {
		return (process == nil || p == process) && request.Phase == phase && slices.ContainsFunc(decodeRecords(request), matches)
	}
}

func isPrepare(record *nodestate.Record) bool { return record.Kind == nodestate.Record_PREPARE }

// breakpoint records the storage requests that match, and blocks them until it is released.
type breakpoint struct {
	t        *testing.T
	released chan struct{}

	mu   sync.Mutex
	hits []breakpointHit
}

type breakpointHit struct {
	process *Process
	request memstore.Request
}

func (s *scenario) holdRequests(matches requestMatcher) *breakpoint {
	b := &breakpoint{t: s.t, released: make(chan struct{})}
	s.AddStoreHook(func(p *Process, request memstore.Request) error {
		if matches(p, request) {
			b.mu.Lock()
			b.hits = append(b.hits, breakpointHit{p, request})
			b.mu.Unlock()
			select {
			case <-b.released:
			case <-p.Context().Done():
			}
		}
		return nil
	})
	return b
}

// recordRequests returns a breakpoint that never blocks.
func (s *scenario) recordRequests(matches requestMatcher) *breakpoint {
	b := s.holdRequests(matches)
	b.release()
	return b
}

func (b *breakpoint) release() { close(b.released) }

func (b *breakpoint) listHits() []breakpointHit {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.hits
}

// waitForHit returns the first matching request of process, or of any if it is nil.
func (b *breakpoint) waitForHit(process *Process) breakpointHit {
	b.t.Helper()
	index := -1
	WaitUntil(b.t, "a request reaches the breakpoint", func() bool {
		index = slices.IndexFunc(b.listHits(), func(hit breakpointHit) bool { return process == nil || hit.process == process })
		return index >= 0
	})
	return b.listHits()[index]
}
