package driver

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"spate/internal/bench/stats"
)

// Options configures a run. Zero values select the defaults.
type Options struct {
	Profile Profile `json:"profile"`
	// IsClosedLoop makes each connection send its next request as soon as the last one ends, for
	// the profile's duration. It measures capacity, not latency under a given load.
	IsClosedLoop bool `json:"closed_loop"`
	// ConnectionCount defaults to what this shard's peak rate needs at 120 ms per request.
	ConnectionCount int `json:"connection_count"`
	// ThreadCount, if positive, is the process's GOMAXPROCS during the run. Idle threads spin, so
	// too many of them double the CPU time per request.
	ThreadCount int `json:"thread_count"`
	// Timeout bounds each attempt, and the time from the schedule to the last retry.
	Timeout time.Duration `json:"timeout_ns"`
	// QueueTimeout is how long a request waits for a connection before it counts as never sent.
	QueueTimeout time.Duration `json:"queue_timeout_ns"`
	// Seed determines the schedule. The default is random.
	Seed uint64 `json:"seed,string"`
	// StartAt defaults to the time at which all connections are open.
	StartAt time.Time `json:"start_at"`
	// This process generates 1/ShardCount of the load. All shards need the same Seed and StartAt.
	ShardIndex int `json:"shard_index"`
	ShardCount int `json:"shard_count"`
	// ClockURL, if set, is the refclock handler that the run probes.
	ClockURL string `json:"clock_url,omitempty"`
	// CommitBarrier, if set, is a statement that follows each committed write and counts in its latency.
	CommitBarrier string `json:"commit_barrier,omitempty"`
	// ServerPIDs are the roots of the process trees whose CPU time is measured (Linux only).
	ServerPIDs []int `json:"server_pids,omitempty"`

	// GetClusterStatus, if set, is polled once per second.
	GetClusterStatus func(context.Context) (ClusterStatus, error) `json:"-"`
	// OnProgress, if set, is called once per second from one goroutine.
	OnProgress func(Progress) `json:"-"`
}

// Progress describes the last second of a run.
type Progress struct {
	Elapsed time.Duration
	// Offered counts the requests scheduled. The other figures describe the requests that ended.
	Offered, Goodput, Failed int
	P50, P99                 stats.Latency
	// Cluster is the latest status, or nil if there is none.
	Cluster *ClusterStatus
}

// Defaults for Options.
const (
	DefaultTimeout      = 20 * time.Second
	DefaultQueueTimeout = 5 * time.Second
)

// Resolve validates the options and fills in every default except StartAt.
func (o Options) Resolve() (Options, error) {
	if err := o.Profile.Validate(); err != nil {
		return o, err
	}
	if o.ShardCount == 0 {
		o.ShardCount = 1
	}
	if o.ShardIndex < 0 || o.ShardIndex >= o.ShardCount {
		return o, fmt.Errorf("shard_index=%d: expected at least 0 and less than shard_count=%d", o.ShardIndex, o.ShardCount)
	}
	if o.ShardCount > 1 && (o.Seed == 0 || o.StartAt.IsZero()) {
		return o, fmt.Errorf("shard_count=%d needs a seed and a start time that all shards share", o.ShardCount)
	}
	if o.ConnectionCount < 0 || o.Timeout < 0 || o.QueueTimeout < 0 {
		return o, fmt.Errorf("connection_count=%d timeout=%v queue_timeout=%v: none may be negative", o.ConnectionCount, o.Timeout, o.QueueTimeout)
	}
	if o.ConnectionCount == 0 {
		const secondsPerRequest, spareCount = 0.12, 32
		o.ConnectionCount = int(o.Profile.PeakRate/float64(o.ShardCount)*secondsPerRequest) + spareCount
	}
	if o.Timeout == 0 {
		o.Timeout = DefaultTimeout
	}
	if o.QueueTimeout == 0 {
		o.QueueTimeout = DefaultQueueTimeout
	}
	if o.Seed == 0 {
		o.Seed = 1 + rand.Uint64N(1<<53)
	}
	return o, nil
}

// GetOffset converts a time of a Completion to an offset from the start of the run.
func (o *Options) GetOffset(unixNanos int64) time.Duration {
	return time.Duration(unixNanos - o.StartAt.UnixNano())
}

// NewRandom returns the generator for one stream of this shard.
func (o Options) NewRandom(stream int) *rand.Rand {
	return rand.New(rand.NewPCG(o.Seed, uint64(o.ShardIndex+1)<<32|uint64(stream)))
}
