package s3server

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"spate/internal/base/ctxtime"
	"spate/internal/base/socket"
	"spate/internal/s3server/disk"
	"spate/internal/s3server/replica"
	"spate/internal/s3server/s3api"
)

const (
	minNodeCount        = 3
	defaultMinFreeBytes = 512 << 20
	defaultSegmentBytes = 32 << 20
	maxSegmentBytes     = 1 << 30
	// reopenDelay separates attempts to recover from a disk error.
	reopenDelay = time.Second
)

// Status describes a node. A signed GET of /?status returns it as JSON.
type Status = replica.Status

// Server is one storage node.
type Server struct {
	// Counters holds the totals of the S3 API.
	Counters s3api.Counters

	config Config
	node   atomic.Pointer[replica.Node] // nil while the node is reading its disk.
}

// Run serves one node until ctx ends, and then returns nil.
func Run(ctx context.Context, config Config) error {
	return NewServer(config).Run(ctx)
}

// NewServer returns a node that has not started.
func NewServer(config Config) *Server {
	if config.FileSystem == nil {
		config.FileSystem = vfs.Default
	}
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	if config.MinFreeBytes == 0 {
		config.MinFreeBytes = defaultMinFreeBytes
	}
	if config.SegmentBytes == 0 {
		config.SegmentBytes = defaultSegmentBytes
	}
	return &Server{config: config}
}

// GetStatus returns the node's status. Serving is false until the node has joined the others.
func (s *Server) GetStatus() Status {
	if node := s.node.Load(); node != nil {
		return node.GetStatus()
	}
	return Status{NodeIndex: s.config.NodeIndex}
}

// Run serves until ctx ends, and then returns nil. It closes the listeners.
func (s *Server) Run(ctx context.Context) (err error) {
	config := &s.config
	defer func() {
		for _, listener := range []net.Listener{config.S3Listener, config.PeerListener} {
			if listener != nil {
				_ = listener.Close()
			}
		}
	}()
	if err := config.validate(); err != nil {
		return err
	}
	if err := config.listen(); err != nil {
		return err
	}
	if err := disk.CreateDirectory(config.FileSystem, config.DataDirectory); err != nil {
		return err
	}
	lock, err := config.FileSystem.Lock(config.FileSystem.PathJoin(config.DataDirectory, "lock"))
	if err != nil {
		return fmt.Errorf("lock data directory %s (is another node using it?): %w", config.DataDirectory, err)
	}
	defer lock.Close()

	s3Handler := s3api.NewHandler(s3api.Options{
		AccessKeyID: config.AccessKeyID, SecretAccessKey: config.SecretAccessKey,
		MinLatency: config.MinLatency, MaxLatency: config.MaxLatency, Faults: config.Faults,
		GetNode: s.node.Load, Counters: &s.Counters,
	})
	peerTLS := config.PeerTLS
	if peerTLS != nil {
		peerTLS = peerTLS.Clone()
		peerTLS.ClientAuth = max(peerTLS.ClientAuth, tls.RequireAndVerifyClientCert)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.serveHTTP(ctx, config.S3Listener, config.S3TLS, s3Handler, nil) })
	group.Go(func() error {
		return s.serveHTTP(ctx, config.PeerListener, peerTLS, http.HandlerFunc(s.servePeer), replica.NewHTTP2Config())
	})
	group.Go(func() error { return s.superviseNode(ctx) })
	return group.Wait()
}

func (c *Config) validate() error {
	switch {
	case len(c.PeerAddresses) < minNodeCount:
		return fmt.Errorf("storage needs at least %d peer addresses, got %d", minNodeCount, len(c.PeerAddresses))
	case c.NodeIndex < 0 || c.NodeIndex >= len(c.PeerAddresses):
		return fmt.Errorf("storage node index %d is outside [0, %d)", c.NodeIndex, len(c.PeerAddresses))
	case c.DataDirectory == "":
		return errors.New("storage needs a data directory")
	case c.AccessKeyID == "" || c.SecretAccessKey == "":
		return errors.New("storage needs an access key ID and a secret access key")
	case c.S3Listener == nil && c.S3Address == "":
		return errors.New("storage needs an S3 listen address")
	case c.MinLatency < 0 || c.MaxLatency < c.MinLatency || c.Faults.TailLatency < 0:
		return fmt.Errorf("storage latency range %v-%v or tail %v is invalid", c.MinLatency, c.MaxLatency, c.Faults.TailLatency)
	case !(c.MaxWriteRate >= 0 && c.MaxReadRate >= 0):
		return fmt.Errorf("storage write rate %v or read rate %v is not 0 or positive", c.MaxWriteRate, c.MaxReadRate)
	case c.SegmentBytes < 0 || c.SegmentBytes > maxSegmentBytes || c.MinFreeBytes < 0:
		return fmt.Errorf("storage segment size %d or minimum free space %d is out of range", c.SegmentBytes, c.MinFreeBytes)
	}
	return nil
}

func (c *Config) listen() (err error) {
	if c.PeerListenAddress == "" {
		c.PeerListenAddress = c.PeerAddresses[c.NodeIndex]
	}
	if c.PeerListener == nil {
		if c.PeerListener, err = net.Listen("tcp", c.PeerListenAddress); err != nil {
			return fmt.Errorf("listen for storage peers: %w", err)
		}
	}
	if !socket.IsLoopback(c.PeerListener.Addr()) && c.PeerTLS == nil {
		return fmt.Errorf("the storage peer address %s is not on loopback, so it needs mutual TLS", c.PeerListener.Addr())
	}
	if c.S3Listener == nil {
		if c.S3Listener, err = net.Listen("tcp", c.S3Address); err != nil {
			return fmt.Errorf("listen for S3 requests: %w", err)
		}
	}
	if !socket.IsLoopback(c.S3Listener.Addr()) && c.S3TLS == nil {
		return fmt.Errorf("the S3 address %s is not on loopback, so it needs TLS", c.S3Listener.Addr())
	}
	return nil
}

// serveHTTP serves only HTTP/1.1 if http2Config is nil.
func (s *Server) serveHTTP(ctx context.Context, listener net.Listener, tlsConfig *tls.Config, handler http.Handler, http2Config *http.HTTP2Config) error {
	listener = s3api.WrapListener(socket.WrapListener(listener))
	if tlsConfig != nil {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.NextProtos = []string{"http/1.1"}
		if http2Config != nil {
			tlsConfig.NextProtos = []string{"h2", "http/1.1"}
		}
		listener = tls.NewListener(listener, tlsConfig)
	}
	server := &http.Server{
		Handler: handler, ReadHeaderTimeout: time.Minute, IdleTimeout: 5 * time.Minute, MaxHeaderBytes: 32 << 10,
		ConnContext: s3api.AttachConnection, ErrorLog: slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelWarn),
		Protocols: &http.Protocols{}, HTTP2: http2Config,
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(http2Config != nil)
	server.Protocols.SetUnencryptedHTTP2(http2Config != nil)
	defer server.Close()
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s *Server) servePeer(w http.ResponseWriter, r *http.Request) {
	if node := s.node.Load(); node != nil {
		node.ServeHTTP(w, r)
	} else {
		http.Error(w, "the node is starting", http.StatusServiceUnavailable)
	}
}

// superviseNode reopens the node after a failure. A failed write or fsync leaves the state of the file
// unknown, so the node recovers from its disk as after a crash.
func (s *Server) superviseNode(ctx context.Context) error {
	config := s.config
	token := hmac.New(sha256.New, []byte(config.SecretAccessKey))
	token.Write([]byte("spate storage peer"))
	options := replica.Options{
		NodeIndex: config.NodeIndex, PeerAddresses: config.PeerAddresses, Zone: config.Zone,
		PeerToken: hex.EncodeToString(token.Sum(nil)), PeerTLS: config.PeerTLS,
		FileSystem: config.FileSystem, DataDirectory: config.DataDirectory, TrustDisk: config.TrustDisk,
		MinFreeBytes: config.MinFreeBytes, SegmentBytes: config.SegmentBytes,
		MaxWriteRate: config.MaxWriteRate, MaxReadRate: config.MaxReadRate,
		Logger: config.Logger.With("storage_node", config.NodeIndex),
	}
	for {
		node, err := replica.Open(options)
		if errors.Is(err, replica.ErrWrongDirectory) {
			return err
		}
		if err == nil {
			s.node.Store(node)
			select {
			case <-ctx.Done():
			case <-node.Done():
			}
			s.node.Store(nil)
			node.Close()
			err = node.Err()
			options = node.GetNextOptions()
		}
		if errors.Is(err, replica.ErrShardMapChanged) {
			continue
		}
		if errors.Is(err, replica.ErrSuperseded) {
			options.Logger.Warn("repeating recovery", "cause", err)
		} else if ctx.Err() == nil {
			options.Logger.Error("the storage node failed; recovering from its disk", "error", err)
		}
		if !ctxtime.Sleep(ctx, reopenDelay) {
			return nil
		}
	}
}
