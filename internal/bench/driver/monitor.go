package driver

import (
	"context"
	"errors"
	"sync"
	"time"

	"spate/internal/bench/pgclient"
	"spate/internal/bench/stats"
)

// Keys of Measurements.Errors that are not SQLSTATEs.
const (
	ErrorConnection   = "connection"
	ErrorMalformedRow = "malformed_row"
)

// ErrorCount counts the requests that ended with one kind of error.
type ErrorCount struct {
	Count   int    `json:"count"`
	Example string `json:"example"`
}

// monitor collects the live figures of a run.
type monitor struct {
	mutex        sync.Mutex
	latencies    []stats.Latency // of the requests that ended since the last progress report
	measurements Measurements
}

func (m *monitor) addCompletion(latency stats.Latency, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.latencies = append(m.latencies, latency)
	if err == nil {
		return
	}
	code := pgclient.GetSQLState(err)
	switch {
	case errors.Is(err, pgclient.ErrRetry):
		code = pgclient.SerializationFailure
	case errors.Is(err, pgclient.ErrMalformedRow):
		code = ErrorMalformedRow
	case code == "":
		code = ErrorConnection
	}
	if m.measurements.Errors[code] == nil {
		m.measurements.Errors[code] = &ErrorCount{Example: err.Error()}
	}
	m.measurements.Errors[code].Count++
}

func (m *monitor) addDroppedConnection() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.measurements.DroppedConnectionCount++
}

// getMeasurements must be called after the monitor has stopped.
func (m *monitor) getMeasurements() *Measurements { return &m.measurements }

// start reports progress and samples the cluster until stop is called.
func (m *monitor) start(r *run) (stop func()) {
	m.measurements.Errors = map[string]*ErrorCount{}
	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	repeatEverySecond := func(step func()) {
		ticker := time.NewTicker(time.Second)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				step()
			case <-ctx.Done():
				return
			}
		}
	}
	goroutines.Go(func() {
		var reportedSequence int64
		repeatEverySecond(func() {
			sequence := r.sequence.Load()
			m.reportProgress(r, int(sequence-reportedSequence))
			reportedSequence = sequence
		})
	})
	if r.options.GetClusterStatus != nil {
		goroutines.Go(func() {
			m.sampleCluster(ctx, r)
			repeatEverySecond(func() { m.sampleCluster(ctx, r) })
		})
	}
	return func() {
		cancel()
		goroutines.Wait()
	}
}

func (m *monitor) reportProgress(r *run, offered int) {
	progress := Progress{Elapsed: time.Since(r.start).Round(time.Second), Offered: offered}
	m.mutex.Lock()
	latencies := m.latencies
	m.latencies = make([]stats.Latency, 0, cap(latencies))
	if samples := m.measurements.Cluster; len(samples) > 0 {
		progress.Cluster = &samples[len(samples)-1]
	}
	m.mutex.Unlock()
	if r.options.OnProgress == nil {
		return
	}
	samples := stats.NewSamples(latencies)
	progress.Goodput = samples.CountUpTo(stats.GoodputLimit)
	progress.Failed = len(latencies) - samples.CountUpTo(stats.Infinite-1)
	progress.P50, progress.P99 = samples.GetQuantile(0.5), samples.GetQuantile(0.99)
	r.options.OnProgress(progress)
}

func (m *monitor) sampleCluster(ctx context.Context, r *run) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	status, err := r.options.GetClusterStatus(ctx)
	if err != nil {
		return // a controller may be down on purpose; the report shows the gap
	}
	status.Offset = time.Since(r.start)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.measurements.Cluster = append(m.measurements.Cluster, status)
}
