// Command riverjobs migrates the database at DATABASE_URL and checks that each job runs once, although it is inserted twice.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"
	"github.com/riverqueue/river/rivermigrate"
)

const jobCount = 50

type emailArgs struct{ OrderID int }

func (emailArgs) Kind() string { return "email" }

func checkError(step string, err error) {
	if err != nil {
		log.Fatalf("%s: %v", step, err)
	}
}

func isSerializationFailure(err error) bool {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError && serverError.Code == "40001"
}

func main() {
	ctx := context.Background()
	pool, err := pgxpool.New(ctx, os.Getenv("DATABASE_URL"))
	checkError("connect", err)
	driver := riverpgxv5.New(pool)
	migrator, err := rivermigrate.New(driver, nil)
	checkError("create migrator", err)
	_, err = migrator.Migrate(ctx, rivermigrate.DirectionUp, nil)
	checkError("migrate", err)
	var runCount atomic.Int64
	workers := river.NewWorkers()
	river.AddWorker(workers, river.WorkFunc(func(context.Context, *river.Job[emailArgs]) error { runCount.Add(1); return nil }))
	var insertJob func(orderID int) (bool, error)
	for range 4 {
		client, err := river.NewClient(driver, &river.Config{Workers: workers,
			Queues: map[string]river.QueueConfig{river.QueueDefault: {MaxWorkers: 10}}})
		checkError("create client", err)
		checkError("start client", client.Start(ctx))
		insertJob = func(orderID int) (bool, error) {
			result, err := client.Insert(ctx, emailArgs{orderID}, &river.InsertOpts{UniqueOpts: river.UniqueOpts{ByArgs: true}})
			return err == nil && result.UniqueSkippedAsDuplicate, err
		}
	}
	startTime := time.Now()
	for orderID := range jobCount {
		for _, isExpectedDuplicate := range []bool{false, true} {
			isDuplicate, err := insertJob(orderID)
			for isSerializationFailure(err) { // a worker is changing the duplicate
				isDuplicate, err = insertJob(orderID)
			}
			if checkError("insert job", err); isDuplicate != isExpectedDuplicate {
				log.Fatalf("order_id=%d is_duplicate=%t expected=%t", orderID, isDuplicate, isExpectedDuplicate)
			}
		}
	}
	for completedCount := 0; completedCount < jobCount; time.Sleep(200 * time.Millisecond) {
		checkError("count jobs", pool.QueryRow(ctx, "SELECT count(*) FROM river_job WHERE state = 'completed'").Scan(&completedCount))
	}
	fmt.Printf("job_count=%d run_count=%d elapsed=%v\n", jobCount, runCount.Load(), time.Since(startTime))
	if runCount.Load() != jobCount {
		os.Exit(1)
	}
}
