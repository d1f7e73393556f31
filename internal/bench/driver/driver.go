// Package driver sends a workload's requests on an open-loop schedule over many connections.
//
// Arrivals are a Poisson process that does not depend on the server's replies. Latency runs from
// the scheduled time, so it includes waiting for a connection and all retries.
package driver

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"spate/internal/bench/pgclient"
	"spate/internal/bench/refclock"
)

// Arrival is a scheduled request.
type Arrival struct {
	// Sequence numbers this shard's arrivals from 1.
	Sequence int64
	// Offset is the scheduled time, from the start of the run.
	Offset time.Duration
}

// Workload generates, runs and records requests.
type Workload interface {
	// GetStatements returns the statements to prepare on every connection.
	GetStatements() []*pgclient.Statement
	// NewHandler returns the function that turns an arrival into a request on session. It must
	// call session.Execute exactly once. Calls of NewHandler are not concurrent.
	NewHandler(session *Session) func(Arrival)
}

// Measurements is what the driver observed in a run, apart from the requests.
type Measurements struct {
	Options  Options       `json:"options"`
	Duration time.Duration `json:"duration_ns"` // shorter than the profile if the run was canceled
	// Errors counts the final errors of requests by SQLSTATE, or ErrorConnection.
	Errors                 map[string]*ErrorCount `json:"errors,omitempty"`
	DroppedConnectionCount int                    `json:"dropped_connection_count"`
	// ClientCPU is the CPU time of this process, and ServerCPU that of Options.ServerPIDs.
	ClientCPU time.Duration   `json:"client_cpu_ns"`
	ServerCPU time.Duration   `json:"server_cpu_ns"`
	Cluster   []ClusterStatus `json:"cluster,omitempty"`
	// ClockProbes relates the times of each Completion to the clock at Options.ClockURL.
	ClockProbes []refclock.Probe `json:"clock_probes,omitempty"`
}

// run is the state shared by the sessions of one Run call.
type run struct {
	options    Options
	endpoints  *pgclient.Endpoints
	statements []*pgclient.Statement
	// commitBarrier has no SQL if there is none.
	commitBarrier pgclient.Statement
	// start has a monotonic reading, so offsets do not follow steps of the wall clock.
	start    time.Time
	pool     *pool
	sequence atomic.Int64
	monitor  monitor
}

// Run connects, runs workload for the profile's duration and waits for outstanding requests.
// Canceling ctx during the run ends the schedule early and is not an error.
func Run(ctx context.Context, endpoints *pgclient.Endpoints, options Options, workload Workload) (*Measurements, error) {
	options, err := options.Resolve()
	if err != nil {
		return nil, err
	}
	r := &run{options: options, endpoints: endpoints, statements: workload.GetStatements()}
	r.commitBarrier = pgclient.Statement{Name: "commit_barrier", SQL: options.CommitBarrier}
	var prober *refclock.Prober
	if options.ClockURL != "" {
		if prober, err = refclock.StartProber(ctx, options.ClockURL); err != nil {
			return nil, err
		}
		defer prober.Stop()
	}
	connections := make([]*connection, options.ConnectionCount)
	defer func() {
		for _, conn := range connections {
			if conn != nil {
				conn.Close()
			}
		}
	}()
	if err := r.openConnections(ctx, connections); err != nil {
		return nil, err
	}
	if err := r.waitForStart(ctx); err != nil {
		return nil, err
	}
	serverCPUBefore, err := readProcessTreeCPU(options.ServerPIDs)
	if err != nil {
		return nil, err
	}
	clientCPUBefore := readOwnCPU()

	stopMonitor := r.monitor.start(r)
	duration := r.generateLoad(ctx, connections, workload)
	stopMonitor()

	measurements := r.monitor.getMeasurements()
	measurements.Options, measurements.Duration = r.options, duration
	measurements.ClientCPU = readOwnCPU() - clientCPUBefore
	// If a server process was killed during the run, its CPU time is lost and none is reported.
	if serverCPU, err := readProcessTreeCPU(options.ServerPIDs); err == nil {
		measurements.ServerCPU = serverCPU - serverCPUBefore
	}
	if prober != nil {
		prober.Stop()
		measurements.ClockProbes = prober.ListProbes(r.start)
	}
	return measurements, nil
}

func (r *run) openConnections(ctx context.Context, connections []*connection) error {
	const maxConcurrentConnects = 256
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentConnects)
	for index := range connections {
		group.Go(func() error {
			conn, err := r.endpoints.Connect(ctx, index, r.statements...)
			if err != nil {
				return fmt.Errorf("open connection %d of connection_count=%d: %w", index+1, len(connections), err)
			}
			connections[index] = &connection{Conn: conn, index: index}
			return nil
		})
	}
	return group.Wait()
}

func (r *run) waitForStart(ctx context.Context) error {
	now := time.Now()
	if r.options.StartAt.IsZero() {
		r.options.StartAt = now
	}
	delay := r.options.StartAt.Sub(now)
	if delay < 0 {
		return fmt.Errorf("start time %s passed %v before the connections were open: choose a later one",
			r.options.StartAt.Format(time.RFC3339), -delay.Round(time.Millisecond))
	}
	r.start = now.Add(delay)
	select {
	case <-time.After(delay):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// generateLoad returns the length of the schedule, once every arrival has been handled.
func (r *run) generateLoad(ctx context.Context, connections []*connection, workload Workload) time.Duration {
	options := r.options
	if options.ThreadCount > 0 {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(options.ThreadCount))
	}
	r.pool = newPool(r, workload)
	finishRequests := r.pool.start(ctx, connections)
	defer finishRequests()
	if !options.IsClosedLoop {
		r.scheduleArrivals(ctx, options.NewRandom(0))
	}
	select {
	case <-time.After(options.Profile.GetDuration() - time.Since(r.start)):
	case <-ctx.Done():
	}
	return min(time.Since(r.start), options.Profile.GetDuration())
}

// scheduleArrivals queues each arrival once its time has come. It never blocks on the server.
func (r *run) scheduleArrivals(ctx context.Context, random *rand.Rand) {
	// minSleep batches arrivals, which saves thread wake-ups and adds at most that much latency.
	const minSleep, maxSleep = time.Millisecond, 100 * time.Millisecond
	profile := r.options.Profile
	var offset, now time.Duration
	for {
		rate := profile.GetRate(offset) / float64(r.options.ShardCount)
		offset += time.Duration(random.ExpFloat64() / rate * float64(time.Second))
		if offset >= profile.GetDuration() {
			return
		}
		for offset > now {
			if ctx.Err() != nil {
				return
			}
			time.Sleep(min(max(offset-time.Since(r.start), minSleep), maxSleep))
			now = time.Since(r.start)
		}
		r.pool.addArrival(Arrival{r.sequence.Add(1), offset})
	}
}
