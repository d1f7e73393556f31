package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/objstore"
	"spate/internal/rpc"
)

const (
	transferConcurrency = 8
	// maxImportBytes bounds the decoded size of the parts that a restore has in flight. A larger part is sent alone.
	maxImportBytes = 6 << 20
	// stepTimeout bounds one call, and the retries of one step of a restore.
	stepTimeout      = 2 * time.Minute
	importRetryDelay = 200 * time.Millisecond
)

// errRetryable wraps the failures that a change of nodes or partitions can cause.
var errRetryable = errors.New("the cluster could not serve the request")

// OtherSourceError reports that the cluster holds all or part of the source with ID.
type OtherSourceError struct{ ID string }

func (OtherSourceError) Error() string { return errNotEmpty.Error() }

// Source is the contents of a backup.
type Source struct {
	// ID is random. An interrupted import resumes only with the same one.
	ID string
	// Catalog is kv.Catalog.Objects, and Boundaries holds the routes of the pinned partition boundaries.
	Catalog    map[uint32][]byte
	Boundaries [][]byte
	// ReadPart passes the rows of one of PartCount parts to write. Calls run concurrently.
	PartCount int
	ReadPart  func(ctx context.Context, index int, write func(*Chunk) error) error
}

// connection reaches the compute nodes until its context ends.
type connection struct {
	pool      *rpc.Pool
	state     *cluster.Client
	pickCount atomic.Uint64
}

func connect(ctx context.Context, store objstore.Store, network rpc.Network) (*connection, error) {
	pool := rpc.NewPool(ctx, network, nil)
	state := cluster.NewClient(store, pool)
	readCtx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if _, err := state.Refresh(readCtx); err != nil {
		return nil, err
	}
	go state.Run(ctx) // which also ends the calls to a node that is sealed
	return &connection{pool: pool, state: state}, nil
}

// pickNode returns the serving nodes in turn, the oldest first.
func (c *connection) pickNode() (*cluster.Node, error) {
	serving := slices.DeleteFunc(slices.Clone(c.state.GetView().Nodes), func(node *cluster.Node) bool { return node.State != cluster.NodeState_SERVING })
	if len(serving) == 0 {
		return nil, fmt.Errorf("%w: no compute node is serving", errRetryable)
	}
	return serving[(c.pickCount.Add(1)-1)%uint64(len(serving))], nil
}

func (c *connection) callNode(ctx context.Context, node *cluster.Node, method rpc.Method, request *Request) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	response := &Response{}
	err := c.pool.Call(ctx, node.GetPeer(), method, request, response)
	if _, isFinal := errors.AsType[rpc.RemoteError](err); isFinal {
		return err
	} else if err == nil && response.OtherId != "" {
		return OtherSourceError{ID: response.OtherId}
	} else if err == nil && response.RetryCause != "" {
		err = errors.New(response.RetryCause)
	}
	if err != nil {
		return fmt.Errorf("%w: node %d: %w", errRetryable, node.Id, err)
	}
	return nil
}

// Import loads source into the cluster in store, which must never have had a table. After a failure it can be called again.
// reportProgress is called by one goroutine at a time.
func Import(ctx context.Context, store objstore.Store, network rpc.Network, source *Source, reportProgress func(donePartCount int)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, err := connect(ctx, store, network)
	if err != nil {
		return err
	}
	schema := &Request{Id: source.ID, Catalog: source.Catalog}
	if err := conn.runImportStep(ctx, methodBeginImport, schema); err != nil {
		return err
	}
	if len(source.Boundaries) > 0 {
		splitCtx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		if err := conn.state.CallController(splitCtx, cluster.MethodSplit, &cluster.Boundaries{Routes: source.Boundaries}, nil); err != nil {
			return fmt.Errorf("restore the partition boundaries: %w", err)
		}
	}
	if err := conn.loadParts(ctx, source, reportProgress); err != nil {
		return err
	}
	return conn.runImportStep(ctx, methodFinishImport, schema)
}

func (c *connection) loadParts(ctx context.Context, source *Source, reportProgress func(int)) error {
	var mu sync.Mutex
	doneCount := 0
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(transferConcurrency)
	byteLimit := semaphore.NewWeighted(maxImportBytes)
	for index := 0; index < source.PartCount && groupCtx.Err() == nil; index++ {
		group.Go(func() error {
			err := source.ReadPart(groupCtx, index, func(chunk *Chunk) error {
				return importChunk(groupCtx, chunk, byteLimit, func(part []byte) error {
					return c.runImportStep(groupCtx, methodWriteChunk, &Request{Id: source.ID, Chunk: part})
				})
			})
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				doneCount++
				reportProgress(doneCount)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// importChunk passes each part of chunk to writePart, and holds its decoded size in byteLimit meanwhile.
func importChunk(ctx context.Context, chunk *Chunk, byteLimit *semaphore.Weighted, writePart func([]byte) error) error {
	for _, part := range splitChunk(chunk) {
		decodedBytes, _ := s2.DecodedLen(part) // splitChunk has encoded it
		weight := int64(min(decodedBytes, maxImportBytes))
		if err := byteLimit.Acquire(ctx, weight); err != nil {
			return err
		}
		err := writePart(part)
		if byteLimit.Release(weight); err != nil {
			return err
		}
	}
	return nil
}

func (c *connection) runImportStep(ctx context.Context, method rpc.Method, request *Request) error {
	for deadline := time.Now().Add(stepTimeout); ; {
		node, err := c.pickNode()
		if err == nil {
			err = c.callNode(ctx, node, method, request)
		}
		if method == methodFinishImport && errors.Is(err, context.DeadlineExceeded) { // It can wait for an upgrade that rebuilds large indexes.
			deadline = time.Now().Add(stepTimeout)
		}
		if time.Now().After(deadline) || !errors.Is(err, errRetryable) || !ctxtime.Sleep(ctx, importRetryDelay) {
			return err
		}
	}
}
