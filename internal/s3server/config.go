// Package s3server is a replicated server for the subset of the S3 API that Spate uses. It stands in
// for cloud object storage and knows nothing about the database. Run(ctx, Config) serves one node
// until ctx ends. docs/internals/storage.md describes the protocol and the on-disk format.
package s3server

import (
	"crypto/tls"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"spate/internal/s3server/s3api"
)

// Config describes one node. Every bucket name is valid and exists.
type Config struct {
	// NodeIndex is this node's index in PeerAddresses.
	NodeIndex int
	// PeerAddresses holds the host:port of every node's peer listener: at least three, in the same
	// order on every node. Addresses may change between starts; their number may not. Clients save a
	// network hop if they list the S3 endpoints in this order too.
	PeerAddresses []string
	// Zone is the failure domain of the machine. A new store whose nodes name three or more puts each shard in three.
	Zone string

	// S3Listener serves the S3 API. If it is nil, the node listens on S3Address.
	S3Listener net.Listener
	S3Address  string
	// PeerListener serves the other nodes. If it is nil, the node listens on PeerListenAddress, which
	// defaults to PeerAddresses[NodeIndex].
	PeerListener      net.Listener
	PeerListenAddress string

	DataDirectory string

	// AccessKeyID and SecretAccessKey authenticate S3 requests. All nodes must have the same pair.
	AccessKeyID, SecretAccessKey string
	// PeerTLS is used both to accept and to dial peer connections, so it needs Certificates, RootCAs
	// and ClientCAs. It is required unless the peer listener is on loopback.
	PeerTLS *tls.Config
	// S3TLS, if set, makes the S3 listener serve HTTPS. It is required unless that listener is on loopback.
	S3TLS *tls.Config

	// MinLatency and MaxLatency bound a uniform delay added to every S3 request, part before and part
	// after it takes effect.
	MinLatency, MaxLatency time.Duration
	Faults                 Faults
	// MaxWriteRate and MaxReadRate, if not 0, limit the objects per second that all nodes together write or delete, and
	// read. Other requests get 503 SlowDown. One partition of an Amazon S3 bucket allows 3,500 and 5,500.
	MaxWriteRate, MaxReadRate float64

	// TrustDisk lets a starting node vote without first comparing its log with both other replicas.
	// That restores service when one replica is unreachable and another has restarted. It is off
	// because it loses acknowledged writes if this node's disk is in fact old or empty; set it for one
	// start, when the disk is known to be current. See journal/decisions/storage-recovery.md.
	TrustDisk bool
	// MinFreeBytes is the free disk space below which PUTs are refused. The default is 512 MiB.
	MinFreeBytes int64
	// SegmentBytes is the size of a journal segment. The default is 32 MiB.
	SegmentBytes int64

	// FileSystem defaults to the operating system's; Logger to slog.Default().
	FileSystem vfs.FS
	Logger     *slog.Logger
}

// Faults gives the share of S3 requests that suffer each injected fault.
type Faults = s3api.Faults
