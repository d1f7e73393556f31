package backup

import (
	"context"
	"crypto/rand"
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
	"spate/internal/objstore/layout"
	"spate/internal/rpc"
)

const (
	transferConcurrency = 8
	// maxImportBytes bounds the decoded size of the parts that a restore has in flight. A larger part is sent alone.
	maxImportBytes = 6 << 20
	// stepTimeout bounds one call or storage request, and the retries of one step of a restore.
	stepTimeout = 2 * time.Minute
	// maxExportAttempts bounds the snapshots that one backup takes.
	maxExportAttempts = 8
	exportRetryDelay  = time.Second
	importRetryDelay  = 200 * time.Millisecond
)

// errRetryable wraps the failures that a change of nodes or partitions can cause.
var errRetryable = errors.New("the cluster could not serve the request")

// Progress describes a running backup or restore.
type Progress struct {
	// Done of Total counts indexes in a backup and chunks in a restore.
	Done, Total uint64
	// EntryBytes counts the bytes of the keys and values that a backup has read.
	EntryBytes uint64
}

// Client runs backups and restores.
type Client struct {
	// ClusterStore and Network reach the cluster. Store holds the backup, and should retry transient errors.
	ClusterStore, Store objstore.Store
	Network             rpc.Network
	// ReportProgress and ReportRestart are called by one goroutine at a time.
	ReportProgress func(Progress)
	ReportRestart  func(cause error)
}

// connection reaches the compute nodes until its context ends.
type connection struct {
	pool      *rpc.Pool
	state     *cluster.Client
	pickCount atomic.Uint64
}

func (c *Client) connect(ctx context.Context) (*connection, error) {
	pool := rpc.NewPool(ctx, c.Network, nil)
	state := cluster.NewClient(c.ClusterStore, pool)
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

func (c *connection) callNode(ctx context.Context, node *cluster.Node, method rpc.Method, request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	response := &Response{}
	err := c.pool.Call(ctx, node.GetPeer(), method, request, response)
	if _, isFinal := errors.AsType[rpc.RemoteError](err); isFinal {
		return nil, err
	} else if err == nil && response.RetryCause != "" {
		err = errors.New(response.RetryCause)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: node %d: %w", errRetryable, node.Id, err)
	}
	return response, nil
}

// waitBeforeRetry reports whether err is worth another attempt.
func waitBeforeRetry(ctx context.Context, err error, delay time.Duration) bool {
	return errors.Is(err, errRetryable) && ctxtime.Sleep(ctx, delay)
}

// Create stores a snapshot that includes every commit acknowledged before the call. It starts again with a
// new snapshot if the failure of a node ends the current one.
func (c *Client) Create(ctx context.Context) (*Manifest, error) {
	if _, err := c.readManifest(ctx); err == nil {
		return nil, ErrExists
	} else if !errors.Is(err, ErrNotFound) {
		return nil, err
	}
	for attempt := 1; ; attempt++ {
		manifest := &Manifest{Id: rand.Text(), UnixNanos: time.Now().UnixNano()}
		err := c.copySnapshot(ctx, manifest, attempt)
		if err == nil {
			writeCtx, cancel := context.WithTimeout(ctx, stepTimeout)
			err = writeManifest(writeCtx, c.Store, manifest)
			if cancel(); !errors.Is(err, ErrExists) {
				return manifest, err // after an error the manifest may still appear, so the chunks stay
			}
		}
		c.deleteChunks(ctx, manifest)
		if attempt == maxExportAttempts || !waitBeforeRetry(ctx, err, exportRetryDelay) {
			return nil, err
		}
		c.ReportRestart(err)
	}
}

func (c *Client) readManifest(ctx context.Context) (*Manifest, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return readManifest(ctx, c.Store)
}

func (c *Client) deleteChunks(ctx context.Context, manifest *Manifest) {
	const cleanUpTimeout = 10 * time.Second
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanUpTimeout)
	defer cancel()
	var names []string
	for index := range manifest.ChunkCount {
		names = append(names, getChunkName(manifest.Id, index))
	}
	if len(names) > 0 {
		_ = c.Store.Delete(ctx, names) // no manifest refers to what is left
	}
}

func (c *Client) copySnapshot(ctx context.Context, manifest *Manifest, attempt int) error {
	uploads, readCtx := errgroup.WithContext(ctx) // its end closes the connection, which releases the snapshot
	uploads.SetLimit(1 + transferConcurrency)
	uploads.Go(func() error {
		conn, err := c.connect(readCtx)
		if err != nil {
			return err
		}
		conn.pickCount.Store(uint64(attempt - 1))
		return c.readSnapshot(readCtx, conn, manifest, func(name string, chunk []byte) {
			uploads.Go(func() error {
				// A PUT that readCtx cancelled could take effect after deleteChunks.
				ctx, cancel := context.WithTimeout(ctx, stepTimeout)
				defer cancel()
				_, err := c.Store.Put(ctx, name, layout.Wrap(name, chunk), objstore.Condition{})
				return err
			})
		})
	})
	return uploads.Wait()
}

func (c *Client) readSnapshot(ctx context.Context, conn *connection, manifest *Manifest, upload func(name string, chunk []byte)) error {
	node, err := conn.pickNode()
	if err != nil {
		return err
	}
	request := &Request{Id: manifest.Id}
	response, err := conn.callNode(ctx, node, methodOpenExport, request)
	if err != nil {
		return err
	}
	manifest.Catalog = response.Catalog
	for _, current := range conn.state.GetView().Ranges {
		if current.IsPinned {
			manifest.Boundaries = append(manifest.Boundaries, current.Start)
		}
	}
	for response.FinishedIndexCount < response.IndexCount {
		if response, err = conn.callNode(ctx, node, methodReadChunk, request); err != nil {
			return err
		}
		upload(getChunkName(manifest.Id, manifest.ChunkCount), response.Chunk)
		manifest.ChunkCount++
		manifest.EntryCount += response.EntryCount
		manifest.EntryBytes += response.EntryBytes
		c.ReportProgress(Progress{uint64(response.FinishedIndexCount), uint64(response.IndexCount), manifest.EntryBytes})
	}
	return nil
}

// Restore loads the backup into a cluster that has never had a table. After a failure it can be called again.
func (c *Client) Restore(ctx context.Context) (*Manifest, error) {
	manifest, err := c.readManifest(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, err := c.connect(ctx)
	if err != nil {
		return nil, err
	}
	schema := &Request{Id: manifest.Id, Catalog: manifest.Catalog}
	if err := conn.runImportStep(ctx, methodBeginImport, schema); err != nil {
		return nil, err
	}
	if len(manifest.Boundaries) > 0 {
		splitCtx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		if err := conn.state.CallController(splitCtx, cluster.MethodSplit, &cluster.Boundaries{Routes: manifest.Boundaries}, nil); err != nil {
			return nil, fmt.Errorf("restore the partition boundaries: %w", err)
		}
	}
	if err := c.loadChunks(ctx, conn, manifest); err != nil {
		return nil, err
	}
	return manifest, conn.runImportStep(ctx, methodFinishImport, schema)
}

func (c *Client) loadChunks(ctx context.Context, conn *connection, manifest *Manifest) error {
	var mu sync.Mutex
	progress := Progress{Total: manifest.ChunkCount}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(transferConcurrency)
	byteLimit := semaphore.NewWeighted(maxImportBytes)
	for index := uint64(0); index < manifest.ChunkCount && groupCtx.Err() == nil; index++ {
		group.Go(func() error {
			readCtx, cancel := context.WithTimeout(groupCtx, stepTimeout)
			defer cancel()
			chunk, err := readObject(readCtx, c.Store, getChunkName(manifest.Id, index))
			if err == nil {
				err = importChunk(groupCtx, chunk, byteLimit, func(part []byte) error {
					return conn.runImportStep(groupCtx, methodWriteChunk, &Request{Id: manifest.Id, Chunk: part})
				})
			}
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				progress.Done++
				c.ReportProgress(progress)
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
func importChunk(ctx context.Context, chunk []byte, byteLimit *semaphore.Weighted, writePart func([]byte) error) error {
	parts, err := splitChunk(chunk)
	for _, part := range parts {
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
	return err
}

func (c *connection) runImportStep(ctx context.Context, method rpc.Method, request *Request) error {
	for deadline := time.Now().Add(stepTimeout); ; {
		node, err := c.pickNode()
		if err == nil {
			_, err = c.callNode(ctx, node, method, request)
		}
		if time.Now().After(deadline) || !waitBeforeRetry(ctx, err, importRetryDelay) {
			return err
		}
	}
}
