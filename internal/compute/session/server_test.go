package session

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/admission"
	"spate/internal/cluster"
	"spate/internal/kv"
	"spate/internal/kv/kvtest"
	"spate/internal/protocol"
	"spate/internal/protocol/settings"
	"spate/internal/rpc"
	"spate/internal/rpc/memnet"
	"spate/internal/sql"
	"spate/internal/sql/catalog"
)

var errConflict = &kv.RetryError{Cause: kv.Conflict, Detail: "injected"}

// fixture is a server on an in-memory database whose operations a test can intercept, and one link to it.
type fixture struct {
	*testing.T
	server *Server
	*kvtest.DB
	pool          *rpc.Pool
	routesChanged chan struct{}
	conn          *rpc.Conn

	// intercept runs before "Begin", "Get", "Confirm", "Commit" and "RestartFrom". Its error replaces the operation.
	intercept       atomic.Pointer[func(operation string, options kv.Options) error]
	isDraining      atomic.Bool
	hasMovedAll     atomic.Bool
	overloadCount   atomic.Int64
	epoch           atomic.Uint64
	lastTransaction atomic.Uint64
	lockTimeout     atomic.Int64
}

// Locate gives the routes that start with 0xff to another node, and makes the first byte the range ID.
func (f *fixture) Locate(route []byte) (*cluster.Range, bool) {
	return &cluster.Range{Id: uint64(route[0]), Epoch: f.epoch.Load()}, route[0] != 0xff && !f.hasMovedAll.Load()
}
func (f *fixture) GetDurableSlot() uint64      { return 7 }
func (f *fixture) IsReady() bool               { return true }
func (f *fixture) IsDraining() bool            { return f.isDraining.Load() }
func (f *fixture) ReportOverload()             { f.overloadCount.Add(1) }
func (f *fixture) CountArrival(uint64, []byte) {}

func (f *fixture) GetRoutesChanged() <-chan struct{} { return f.routesChanged }

func (f *fixture) setIntercept(intercept func(operation string, options kv.Options) error) {
	f.intercept.Store(&intercept)
}

// failOnce makes the next call of operation fail with err.
func (f *fixture) failOnce(operation string, err error) {
	var hasFailed atomic.Bool
	f.setIntercept(func(called string, _ kv.Options) error {
		if called == operation && !hasFailed.Swap(true) {
			return err
		}
		return nil
	})
}

func (f *fixture) Begin(ctx context.Context, options kv.Options) (kv.Txn, error) {
	txn := &interceptedTxn{fixture: f, options: options}
	err := txn.call("Begin")
	if err == nil {
		txn.Txn, err = f.DB.Begin(ctx, options)
	}
	return txn, err
}

type interceptedTxn struct {
	kv.Txn
	fixture *fixture
	options kv.Options
}

func (t *interceptedTxn) call(operation string) error {
	if intercept := t.fixture.intercept.Load(); intercept != nil {
		return (*intercept)(operation, t.options)
	}
	return nil
}

func (t *interceptedTxn) GetPriority() uint64 { return 42 }

func (t *interceptedTxn) Get(ctx context.Context, key []byte, options kv.ReadOptions) ([]byte, error) {
	if err := t.call("Get"); err != nil {
		return nil, err
	}
	return t.Txn.Get(ctx, key, options)
}

func (t *interceptedTxn) Confirm(context.Context) error { return t.call("Confirm") }

func (t *interceptedTxn) RestartFrom(ctx context.Context, savepoint kv.Savepoint) error {
	if err := t.call("RestartFrom"); err != nil {
		return err
	}
	return t.RollbackTo(ctx, savepoint) // kvtest refuses to restart a transaction that has read
}

func (t *interceptedTxn) Commit(ctx context.Context, requestRecord kv.RequestRecord) error {
	if err := t.call("Commit"); err != nil {
		t.Rollback()
		return err
	}
	return t.Txn.Commit(ctx, requestRecord)
}

func runWithServer(t *testing.T, test func(*fixture)) { runWithEngineOptions(t, sql.Options{}, test) }

func runWithEngineOptions(t *testing.T, options sql.Options, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Second) // lets the goroutines of package rpc end
		defer cancel()
		network, handlers := &memnet.Network{}, &rpc.Handlers{}
		f := &fixture{T: t, DB: kvtest.New(), pool: rpc.NewPool(ctx, network, nil)}
		scheduler := admission.NewScheduler(admission.Config{ReportOverload: f.ReportOverload})
		defer scheduler.Close()
		f.server = NewServer(Config{DB: f, Engine: sql.NewEngine(f.DB, options), Node: f, Scheduler: scheduler})
		f.server.Register(handlers)
		for _, address := range []string{"first", "second"} {
			listener, err := network.Listen(address)
			require.NoError(t, err)
			go rpc.Serve(ctx, listener, 1, handlers)
		}
		var err error
		f.conn, err = f.pool.Connect(t.Context(), rpc.Peer{Address: "first", Node: 1})
		require.NoError(t, err)
		require.NoError(t, f.conn.Call(t.Context(), protocol.MethodOpen, &protocol.LinkID{Id: 1}, nil))
		require.Equal(t, protocol.Reply_COMMITTED, f.run(f.newRequest("CREATE TABLE t (k int PRIMARY KEY, v text)", "INSERT INTO t VALUES (1, 'secret')")).State)
		test(f)
	})
}

// newRequest returns a whole transaction.
func (f *fixture) newRequest(statements ...string) *protocol.Request {
	request := &protocol.Request{
		Transaction: f.lastTransaction.Add(1), IsFirst: true, IsLast: true,
		Settings: settings.New("user", "database").WithLogin(catalog.BootstrapRoleOID, true).Encoded.Value(), Placement: protocol.Placement_ANY_NODE,
	}
	for _, text := range statements {
		request.Steps = append(request.Steps, &protocol.Step{Statement: &protocol.Statement{Text: text}})
	}
	return request
}

func (f *fixture) call(method rpc.Method, request rpc.Message) *protocol.Reply {
	reply := &protocol.Reply{}
	assert.NoError(f, f.conn.Call(f.Context(), method, request, reply))
	return reply
}

func (f *fixture) run(request *protocol.Request) *protocol.Reply {
	return f.call(protocol.MethodRun, request)
}

// open begins a transaction with statement, and returns its next request.
func (f *fixture) open(statement string, next ...string) *protocol.Request {
	first, second := f.newRequest(statement), f.newRequest(next...)
	first.IsLast, second.IsFirst, second.Transaction = false, false, first.Transaction
	require.Equal(f, protocol.Reply_OPEN, f.run(first).State)
	return second
}

func TestNothingLeavesUnconfirmed(t *testing.T) {
	const read = "SELECT v FROM t WHERE k = 1"
	for name, statements := range map[string][]string{
		"rows":  {read},
		"error": {read, "INSERT INTO t VALUES (1, 'duplicate')"},
		"chunk": {"SELECT v FROM t, generate_series(1, 100000)"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithServer(t, func(f *fixture) {
				for _, failure := range []error{&kv.RetryError{Cause: kv.Overload}, context.Canceled} {
					f.setIntercept(func(operation string, _ kv.Options) error {
						if operation == "Confirm" || operation == "Commit" {
							return failure
						}
						return nil
					})
					for _, isLast := range []bool{true, false} {
						request := f.newRequest(statements...)
						request.IsLast = isLast
						reply := f.run(request)
						assert.Equal(f, protocol.Reply_ABORTED, reply.State)
						assert.Contains(f, []string{"40001", "57014"}, reply.ErrorCode)
						assert.Empty(f, reply.Results)
					}
				}
			})
		})
	}
}

func TestRetryKeepsPriorityAndThenLocksReads(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		var attempts []kv.Options
		f.setIntercept(func(operation string, options kv.Options) error {
			if operation == "Commit" {
				if attempts = append(attempts, options); len(attempts) < 3 {
					return errConflict
				}
			}
			return nil
		})
		reply := f.run(f.newRequest("INSERT INTO t VALUES (2, '')"))
		assert.Equal(f, protocol.Reply_COMMITTED, reply.State)
		assert.Len(f, reply.Results, 1)
		expected := []kv.Options{{MayTakeOverLocks: true}, {MayTakeOverLocks: true, Priority: 42}, {MayTakeOverLocks: true, Priority: 42, LockReads: true}}
		for index := range expected {
			expected[index].MayYieldLocks = true
			expected[index].YieldsToRowHolders = expected[index].LockReads
		}
		assert.Equal(f, expected, attempts)
	})
}

func TestOpenTransactionRestartsOnlyUnseenStatements(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		next := f.open("INSERT INTO t VALUES (2, '')", "INSERT INTO t VALUES (3, '')", "SELECT v FROM t WHERE k = 1")
		f.failOnce("Get", errConflict)
		reply := f.run(next)
		assert.Equal(f, protocol.Reply_COMMITTED, reply.State)
		assert.Len(f, reply.Results, 2)
		assert.Equal(f, 3, f.CountKeys())
		assert.EqualValues(f, 1, f.server.Counters.Retries.Load())

		next = f.open("INSERT INTO t VALUES (4, '')")
		f.failOnce("Commit", errConflict)
		assert.Equal(f, "40001", f.run(next).ErrorCode)
		assert.Equal(f, 3, f.CountKeys())
	})
}

func TestStreamedStatementIsNotRetried(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		request := f.newRequest("SELECT v FROM t, generate_series(1, 100000)")
		require.Equal(f, protocol.Reply_PARTIAL, f.run(request).State)
		f.failOnce("Confirm", errConflict)
		reply := f.call(protocol.MethodContinue, &protocol.Continuation{Transaction: request.Transaction})
		assert.Equal(f, "40001", reply.ErrorCode)
		assert.Empty(f, reply.Results)
	})
}

func TestPanicRollsBack(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		next := f.open("INSERT INTO t VALUES (2, '')", "SELECT v FROM t WHERE k = 1")
		next.SavepointCount = 1
		f.setIntercept(func(string, kv.Options) error { panic("injected") })
		reply := f.run(next)
		assert.Equal(f, protocol.Reply_ABORTED, reply.State)
		assert.Equal(f, "XX000", reply.ErrorCode)
		f.intercept.Store(nil)
		assert.Equal(f, protocol.Reply_COMMITTED, f.run(f.newRequest("INSERT INTO t VALUES (2, '')")).State)
	})
}

func TestPlacement(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		getState := func(placement protocol.Placement, route ...byte) protocol.Reply_State {
			request := f.newRequest("SELECT 1")
			request.Placement, request.Route = placement, route
			return f.run(request).State
		}
		assert.Equal(f, protocol.Reply_REDIRECTED, getState(protocol.Placement_BY_ROUTE, 0xff))
		assert.Equal(f, protocol.Reply_COMMITTED, getState(protocol.Placement_THIS_NODE, 0xff))
		f.isDraining.Store(true)
		assert.Equal(f, protocol.Reply_REDIRECTED, getState(protocol.Placement_BY_FIRST_KEY))
		assert.Equal(f, protocol.Reply_COMMITTED, getState(protocol.Placement_BY_ROUTE, 1))
	})
}

func TestFenceWaitsForRunningCommit(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		f.setIntercept(func(operation string, _ kv.Options) error {
			if operation == "Commit" {
				time.Sleep(time.Second)
			}
			return nil
		})
		f.conn.Go(protocol.MethodRun, f.newRequest("INSERT INTO t VALUES (2, '')"), nil, func(error) {})
		synctest.Wait()
		require.NoError(f, f.pool.Call(f.Context(), rpc.Peer{Address: "second", Node: 1}, protocol.MethodFence, &protocol.LinkID{Id: 1}, nil))
		assert.Equal(f, 2, f.CountKeys())
		assert.Zero(f, f.server.GetTransactionCount())
	})
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		for index, corrupt := range []func(*protocol.Request){
			func(r *protocol.Request) { r.SettingsSlot = protocol.SettingsSlotCount },
			func(r *protocol.Request) { r.SettingsSlot, r.Settings = 1, "" },
			func(r *protocol.Request) { r.Steps[0] = &protocol.Step{StatementSlot: 9} },
			func(r *protocol.Request) { r.Steps[0].StatementSlot = protocol.StatementSlotCount },
			func(r *protocol.Request) { r.Steps[0].PinnedByStep = 1 },
			func(r *protocol.Request) { r.SavepointCount = 1 << 30 },
			func(r *protocol.Request) { r.Steps[0].Binding = []byte{0xff} },
			func(r *protocol.Request) { r.IsFirst = false },
		} {
			request, reply := f.newRequest("SELECT 1"), &protocol.Reply{}
			corrupt(request)
			err := f.conn.Call(f.Context(), protocol.MethodRun, request, reply)
			assert.True(f, err != nil || reply.ErrorCode != "", fmt.Sprint("request ", index))
		}
		assert.Equal(f, protocol.Reply_COMMITTED, f.run(f.newRequest("SELECT 1")).State)
	})
}

// stallPartition occupies all the memory that the partition of route 1 may use, until the result is called.
func (f *fixture) stallPartition() (resume func()) {
	const runningCount = 192
	unblocked := make(chan struct{})
	f.setIntercept(func(operation string, _ kv.Options) error {
		if operation == "Get" {
			<-unblocked
		}
		return nil
	})
	var clients sync.WaitGroup
	for range runningCount {
		clients.Go(func() { assert.Equal(f, protocol.Reply_COMMITTED, f.runAt(1, "SELECT v FROM t WHERE k = 1").State) })
	}
	synctest.Wait()
	f.server.TakeLoad()
	return func() {
		close(unblocked)
		clients.Wait()
	}
}

func (f *fixture) runAt(route byte, statement string) *protocol.Reply {
	request := f.newRequest(statement)
	request.Route, request.Placement = []byte{route}, protocol.Placement_BY_ROUTE
	return f.run(request)
}

// queueRequest starts a request on the stalled partition, and returns once it waits.
func (f *fixture) queueRequest() <-chan *protocol.Reply {
	reply := make(chan *protocol.Reply, 1)
	go func() { reply <- f.runAt(1, "SELECT 1") }()
	synctest.Wait()
	return reply
}

func TestStalledPartitionIsRefusedAlone(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		const lastDelay = 150 * time.Millisecond
		next := f.open("SELECT 1", "SELECT 2")
		resume := f.stallPartition()
		first, second := f.queueRequest(), f.queueRequest()
		time.Sleep(admission.MaxDelay - time.Millisecond)
		last := f.queueRequest()
		assert.Equal(f, "40001", (<-first).ErrorCode)
		start := time.Now()
		assert.Equal(f, protocol.Reply_COMMITTED, f.runAt(2, "SELECT 1").State)
		assert.Equal(f, protocol.Reply_COMMITTED, f.run(next).State)
		assert.Zero(f, time.Since(start))
		assert.Positive(f, f.overloadCount.Load())

		time.Sleep(lastDelay)
		resume()
		assert.Equal(f, "40001", (<-second).ErrorCode)
		assert.Equal(f, protocol.Reply_COMMITTED, (<-last).State)
		load := f.server.TakeLoad()
		assert.EqualValues(f, 2, load.RefusedCount)
		assert.InEpsilon(f, lastDelay, load.QueueDelayNanos, 0.5)
	})
}

func TestImmediateRetriesAreRefusedAtABoundedRate(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		const clientCount, periodCount = 20, 4
		resume := f.stallPartition()
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() {
				for reply := (&protocol.Reply{}); reply.State != protocol.Reply_COMMITTED; {
					reply = f.runAt(1, "SELECT 1")
				}
			})
			time.Sleep(periodCount * admission.MaxDelay / clientCount)
		}
		resume()
		clients.Wait()
		refusalCount := int64(f.server.TakeLoad().RefusedCount)
		assert.Positive(f, refusalCount)
		assert.LessOrEqual(f, refusalCount, int64(clientCount*periodCount))
	})
}

func TestQueuedRequestIsRedirectedAfterAMove(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		resume := f.stallPartition()
		queued := f.queueRequest()
		time.Sleep(relocateDelay)
		f.hasMovedAll.Store(true)
		resume()
		assert.Equal(f, protocol.Reply_REDIRECTED, (<-queued).State)
		assert.Zero(f, f.server.TakeLoad().RefusedCount)
	})
}

func TestWritesOfLargeValuesStartFewAtATime(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		holder := f.open("INSERT INTO t VALUES (0, '')")
		var startCount atomic.Int64
		f.setIntercept(func(operation string, _ kv.Options) error {
			if operation == "Begin" {
				startCount.Add(1)
			}
			return nil
		})
		var clients sync.WaitGroup
		for index := range 20 {
			clients.Go(func() {
				assert.Equal(f, protocol.Reply_COMMITTED, f.runAt(1, fmt.Sprintf("INSERT INTO t VALUES (%d, repeat('x', 300000))", 2+index)).State)
			})
			synctest.Wait()
		}
		assert.Less(f, startCount.Load(), int64(10))
		f.run(holder)
		clients.Wait()
	})
}

func TestSessionWithLostLockRunsNothing(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		for _, request := range []*protocol.Request{f.newRequest("SELECT 1"), f.open("SELECT 1", "SELECT 2"), f.open("SELECT 1")} {
			request.Locks = []*protocol.AdvisoryLock{{Tuple: []byte("lost"), Count: 1, Token: 1}}
			reply := f.run(request)
			assert.Equal(f, "57P01", reply.ErrorCode)
			assert.Empty(f, reply.Results)
		}
	})
}

func TestFailedTransactionCommitsOnlyAfterRollback(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		failing := f.open("SELECT 1", "INSERT INTO t VALUES (2)", "INSERT INTO t VALUES (1)")
		failing.IsLast, failing.SavepointCount = false, 1
		require.Equal(f, protocol.Reply_OPEN, f.run(failing).State)
		commit := &protocol.Request{Transaction: failing.Transaction, IsLast: true, KeptSavepoints: 1, SavepointCount: 1}
		assert.Equal(f, protocol.Reply_ABORTED, f.run(commit).State)
	})
}

func TestSuspendedPortalBecomesAbandoned(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		request := f.newRequest("SELECT repeat('x', 1000) FROM generate_series(1, 3000)")
		request.IsLast, request.Steps[0].Cursor = false, 1
		require.Equal(f, protocol.Reply_PARTIAL, f.run(request).State)
		assert.Equal(f, 1, f.server.GetTransactionCount())
		for start := time.Now(); time.Since(start) <= abandonedTransactionTimeout; time.Sleep(protocol.MaxPingInterval) {
			require.NoError(f, f.conn.Call(f.Context(), protocol.MethodPing, &cluster.Empty{}, nil))
		}
		assert.Zero(f, f.server.GetTransactionCount())
	})
}

func TestSlowRequestIsRetriedUnlessItWaitedForAnOwner(t *testing.T) {
	for failure, expected := range map[*kv.RetryError]protocol.Reply_State{
		{Cause: kv.Move}:                          protocol.Reply_COMMITTED,
		{Cause: kv.Move, Reason: kv.NewOwner}:     protocol.Reply_COMMITTED,
		{Cause: kv.Move, Reason: kv.OwnerTimeout}: protocol.Reply_ABORTED,
	} {
		runWithServer(t, func(f *fixture) {
			var commitCount atomic.Int64
			f.setIntercept(func(operation string, _ kv.Options) error {
				if operation != "Commit" || commitCount.Add(1) > 3 {
					return nil
				}
				time.Sleep(time.Second)
				return failure
			})
			assert.Equal(f, expected, f.run(f.newRequest("INSERT INTO t VALUES (2)")).State)
		})
	}
}
