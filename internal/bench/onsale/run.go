package onsale

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"

	"spate/internal/bench/driver"
	"spate/internal/bench/pgclient"
	"spate/internal/check"
	"spate/internal/check/sales"
)

// workload implements driver.Workload.
type workload struct {
	generator *generator
	recorder  *recorder
}

func (w *workload) GetStatements() []*pgclient.Statement {
	return w.generator.dataset.listPrepared(w.generator.traffic.Style)
}

func (w *workload) NewHandler(session *driver.Session) func(driver.Arrival) {
	t := &transaction{dataset: w.generator.dataset, style: w.generator.traffic.Style, statements: w.generator.dataset.getStatements()}
	attempt, r := t.runAttempt, &t.request
	return func(arrival driver.Arrival) {
		*r, t.holdKey = w.generator.generateRequest(session.Random, arrival, !session.IsExpired(arrival))
		session.IsReadOnly = !r.Kind.IsWrite()
		completion := session.Execute(arrival, attempt)
		r.Outcome, r.RetryCount = completion.Outcome, uint16(min(completion.RetryCount, math.MaxUint16))
		r.ScheduledAt, r.SentAt, r.DoneAt = completion.ScheduledAt, completion.SentAt, completion.DoneAt
		if r.Outcome != check.Committed {
			r.Reply = sales.OK // rows that precede an error are not a result
		}
		w.generator.observeResult(r, t.holdKey, arrival.Offset)
		w.recorder.record(r)
		if r.Kind != sales.Sweep || r.Outcome != check.Committed {
			return
		}
		for _, expiry := range t.expiries {
			expiry.ID, expiry.Outcome = r.ID, r.Outcome
			expiry.ScheduledAt, expiry.SentAt, expiry.DoneAt = r.ScheduledAt, r.SentAt, r.DoneAt
			w.recorder.record(&expiry)
		}
	}
}

// Run drives the data set that Load created, adds the requests to the history, and returns the
// figures of this process's requests. Canceling ctx ends the schedule early; the history stays
// complete. A Result is not a verdict: see Result.Err and Check.
func Run(ctx context.Context, config Config) (*Result, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	options, err := config.Driver.Resolve()
	if err != nil {
		return nil, err
	}
	if options.ThreadCount == 0 && !options.IsClosedLoop {
		options.ThreadCount = getThreadCount(config.Traffic.Style, options.Profile.PeakRate/float64(options.ShardCount))
	}
	dataset, err := readDataset(ctx, config.Endpoints)
	if err != nil {
		return nil, err
	}
	if config.Traffic.HotShare > 0 && len(dataset.Tours) == 0 {
		return nil, errors.New("the data set was loaded with hot_share=0 and has no show that can become hot: load it again")
	}
	const runIDLimit = 1 << (63 - sequenceBits)
	run := &runManifest{ID: 1 + rand.Int32N(runIDLimit-1), Dataset: dataset, Traffic: config.Traffic}
	recorder, err := newRecorder(config.HistoryDirectory, run)
	if err != nil {
		return nil, err
	}
	if err = registerRun(ctx, config.Endpoints, run.ID); err == nil {
		w := &workload{newGenerator(dataset, config.Traffic, options.Seed, run.ID), recorder}
		w.generator.jobs.runsReports = options.ShardIndex == 0
		run.Measurements, err = driver.Run(ctx, config.Endpoints, options, w)
	}
	// A run that failed to start gets a manifest too, because the database may list it.
	if err := errors.Join(err, recorder.finish()); err != nil {
		return nil, err
	}
	result, err := computeResult(config.HistoryDirectory, []*runManifest{run})
	if err == nil && len(result.Cluster) > 0 && result.Cluster[0].PartitionCount < config.Sizes.PartitionCount {
		result.VoidReason = fmt.Sprintf("the cluster had %d partitions at the start, expected at least %d",
			result.Cluster[0].PartitionCount, config.Sizes.PartitionCount)
	} else if err == nil && result.VoidReason == "" && config.Traffic.Mix == MixStress && !dataset.isORM() {
		if spanningErr := result.CheckSpanning(result.SpanningShare); spanningErr != nil {
			result.VoidReason = spanningErr.Error()
		}
	}
	return result, err
}

// getThreadCount returns enough threads to send rate requests per second at about half utilization.
func getThreadCount(style Style, rate float64) int {
	const roundTripsPerThread, roundTripsPerInteractiveRequest = 12_000, 3
	if style == StyleInteractive {
		rate *= roundTripsPerInteractiveRequest
	}
	return min(2+int(rate/roundTripsPerThread), runtime.GOMAXPROCS(0))
}

// registerRun records the run in the database, so that Check can tell whether a history is missing.
func registerRun(ctx context.Context, endpoints *pgclient.Endpoints, runID int32) error {
	return endpoints.RunTasks(ctx, 1, func(conn *pgclient.Conn, isOutcomeUnknown bool) error {
		err := conn.Bind(insertRun).Int4(runID).Exec()
		if isOutcomeUnknown && pgclient.GetSQLState(err) == pgclient.UniqueViolation {
			return nil
		}
		return err
	})
}
