package pgclient

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"spate/internal/check"
)

const (
	// taskTimeout bounds one attempt of a task, and taskRetryWindow the time from its first failure to its last attempt.
	taskTimeout     = 10 * time.Minute
	taskRetryWindow = time.Minute
)

// Task is a step of loading or checking. It must be idempotent. isOutcomeUnknown is set if an
// earlier attempt may have committed.
type Task func(conn *Conn, isOutcomeUnknown bool) error

// RunTasks runs tasks in order on up to parallelism connections. It repeats a task after a
// retryable error, an unknown outcome or a broken connection.
func (e *Endpoints) RunTasks(ctx context.Context, parallelism int, tasks ...Task) error {
	group, ctx := errgroup.WithContext(ctx)
	var nextTask atomic.Int64
	for index := range min(max(parallelism, 1), len(tasks)) {
		group.Go(func() error {
			conn, err := e.Connect(ctx, index)
			if err != nil {
				return err
			}
			runner := taskRunner{endpoints: e, index: index, conn: conn}
			defer func() { runner.conn.Close() }()
			for i := int(nextTask.Add(1)) - 1; i < len(tasks); i = int(nextTask.Add(1)) - 1 {
				if err := runner.run(ctx, tasks[i]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

type taskRunner struct {
	endpoints *Endpoints
	index     int
	conn      *Conn
}

func (r *taskRunner) run(ctx context.Context, task Task) error {
	var retryUntil time.Time
	isOutcomeUnknown := false
	for retryCount := 0; ; retryCount++ {
		err := r.runAttempt(ctx, task, isOutcomeUnknown)
		if err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		if retryCount == 0 {
			retryUntil = time.Now().Add(taskRetryWindow)
		}
		isTransient := IsRetryable(err) || r.conn.IsClosed() || GetSQLState(err) == CompletionUnknown
		if !isTransient || time.Now().After(retryUntil) {
			return err
		}
		isOutcomeUnknown = isOutcomeUnknown || GetOutcome(err) == check.Unknown
		time.Sleep(GetBackoff(retryCount + 4))
	}
}

func (r *taskRunner) runAttempt(ctx context.Context, task Task, isOutcomeUnknown bool) error {
	if r.conn.IsClosed() {
		conn, err := r.endpoints.Connect(ctx, r.index)
		if err != nil {
			return err
		}
		r.conn = conn
	}
	conn := r.conn
	conn.SetDeadline(time.Now().Add(taskTimeout))
	defer context.AfterFunc(ctx, func() { conn.SetDeadline(time.Now()) })()
	return task(conn, isOutcomeUnknown)
}

// RunScript runs statements one by one, each in its own transaction.
func (e *Endpoints) RunScript(ctx context.Context, statements ...string) error {
	var tasks []Task
	for _, sql := range statements {
		tasks = append(tasks, func(conn *Conn, isOutcomeUnknown bool) error {
			if err := conn.ExecSimple(sql); err != nil && (!isOutcomeUnknown || GetSQLState(err) != DuplicateTable) {
				firstLine, _, _ := strings.Cut(sql, "\n")
				return fmt.Errorf("%s: %w", strings.TrimSuffix(firstLine, " ("), err)
			}
			return nil
		})
	}
	return e.RunTasks(ctx, 1, tasks...)
}

var (
	getVersion = &Statement{Name: "get_version", SQL: "SELECT version()"}
	splitTable = &Statement{
		Name:           "split_table",
		SQL:            "SELECT spate_split($1, (g * $2 / $3)::text) FROM generate_series(0, $3 - 1) g",
		ParameterTypes: []uint32{Text, Int8, Int4},
	}
)

// SplitTable divides a table whose first key column runs from 0 to keyCount-1 into partitionCount
// partitions with equal numbers of those values. It does nothing if the server is not Spate.
func (e *Endpoints) SplitTable(ctx context.Context, table string, keyCount, partitionCount int) error {
	partitionCount = min(partitionCount, keyCount)
	if partitionCount < 2 {
		return nil
	}
	return e.RunTasks(ctx, 1, func(conn *Conn, _ bool) error {
		isSpate := false
		_, err := conn.Bind(getVersion).Query(func(row *Row) { isSpate = strings.Contains(string(row.Bytes(0)), "Spate") })
		if err != nil || !isSpate {
			return err
		}
		return conn.Bind(splitTable).Text(table).Int8(int64(keyCount)).Int4(int32(partitionCount)).Exec()
	})
}
