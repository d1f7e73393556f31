package onsale

import (
	"context"
	"fmt"
	"time"

	"spate/internal/bench/driver"
	"spate/internal/bench/pgclient"
)

// scanBatchBytes is the size of the ticket documents that one statement of RunNight reads.
const scanBatchBytes = 256 << 20

// Ageing describes what the database goes through between the load and the measured run.
type Ageing struct {
	// SaleCount is the number of runs in RunEarlierSales. Create adds seats for them.
	SaleCount int
	// NightDuration is how long RunNight sends requests at the profile's base rate.
	NightDuration time.Duration
	// ScanDuration, if positive, is the time after which RunNight starts no further statement of its scan.
	ScanDuration time.Duration
}

// RunEarlierSales runs the profile Ageing.SaleCount times, each with another seed, and calls onResult after each.
func RunEarlierSales(ctx context.Context, config Config, onResult func(*Result)) error {
	for index := range config.Ageing.SaleCount {
		if config.Driver.Seed != 0 {
			config.Driver.Seed++
		}
		if err := runUnmeasured(ctx, config, onResult); err != nil {
			return fmt.Errorf("earlier sale %d of %d: %w", index+1, config.Ageing.SaleCount, err)
		}
	}
	return nil
}

// RunNight sends requests at the base rate, with no hot show, and calls onResult. It then reads the ticket documents, as an export would,
// and returns their bytes.
func RunNight(ctx context.Context, config Config, onResult func(*Result)) (int64, error) {
	if config.Ageing.NightDuration > 0 {
		config.Driver.Profile = driver.NewSteadyProfile(config.Driver.Profile.BaseRate, config.Ageing.NightDuration)
		config.Traffic.HotShare = 0
		if err := runUnmeasured(ctx, config, onResult); err != nil {
			return 0, fmt.Errorf("night traffic: %w", err)
		}
	}
	return scanTickets(ctx, config.Endpoints, config.Ageing.ScanDuration)
}

// runUnmeasured accepts a void run, whose writes age the database all the same.
func runUnmeasured(ctx context.Context, config Config, onResult func(*Result)) error {
	config.Driver.StartAt = time.Time{}
	result, err := Run(ctx, config)
	if err != nil {
		return err
	}
	onResult(result)
	return ctx.Err()
}

func scanTickets(ctx context.Context, endpoints *pgclient.Endpoints, maxDuration time.Duration) (totalBytes int64, err error) {
	dataset, err := readDataset(ctx, endpoints)
	if err != nil {
		return 0, err
	}
	startTime := time.Now()
	// The first key column is the customer, or in SchemaORM the ticket's id.
	keyCount, bytesPerKey := int64(dataset.Customers), int64(dataset.TicketCount)*int64(dataset.TicketBytes)
	if dataset.isORM() {
		keyCount, bytesPerKey = keyCount*int64(dataset.TicketCount), int64(dataset.TicketBytes)
	}
	var tasks []pgclient.Task
	for start, batchKeyCount := int64(0), scanBatchBytes/bytesPerKey+1; start < keyCount; start += batchKeyCount {
		end := min(start+batchKeyCount, keyCount)
		tasks = append(tasks, func(conn *pgclient.Conn, _ bool) error {
			if maxDuration > 0 && time.Since(startTime) > maxDuration {
				return nil
			}
			var byteCount int64
			_, err := conn.Bind(dataset.getStatements().sumTicketBytes).Int8(start).Int8(end).Query(func(row *pgclient.Row) { byteCount = row.Int8(0) })
			if expected := (end - start) * bytesPerKey; err == nil && byteCount != expected {
				return fmt.Errorf("the tickets with keys %d to %d have %d bytes, expected %d", start, end-1, byteCount, expected)
			}
			if err == nil {
				totalBytes += byteCount
			}
			return err
		})
	}
	err = endpoints.RunTasks(ctx, 1, tasks...)
	return totalBytes, err
}

// getDemandFactor returns the ratio of all requests since the load to those of one run of profile.
func (a Ageing) getDemandFactor(profile driver.Profile) float64 {
	return 1 + float64(a.SaleCount) + profile.BaseRate*a.NightDuration.Seconds()/profile.CountRequests()
}
