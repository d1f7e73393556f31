package driver

import (
	"context"
	"slices"

	"spate/internal/bench/pgclient"
)

// Record is a request of a workload that keeps its history in memory.
type Record[T any] struct {
	Completion
	Request T
}

// Collect runs a workload whose history fits in memory. execute turns an arrival into a request
// and must call Session.Execute once. The records are in no particular order.
func Collect[T any](
	ctx context.Context, endpoints *pgclient.Endpoints, options Options,
	statements []*pgclient.Statement, execute func(*Session, Arrival) Record[T],
) ([]Record[T], *Summary, error) {
	c := &collector[T]{statements: statements, execute: execute}
	measurements, err := Run(ctx, endpoints, options, c)
	if err != nil {
		return nil, nil, err
	}
	var records []Record[T]
	var completions []Completion
	for _, sessionRecords := range c.bySession {
		records = append(records, *sessionRecords...)
	}
	for _, record := range records {
		completions = append(completions, record.Completion)
	}
	summary := Summarize(slices.Values(completions), measurements)
	return records, &summary, nil
}

type collector[T any] struct {
	statements []*pgclient.Statement
	execute    func(*Session, Arrival) Record[T]
	bySession  []*[]Record[T]
}

func (c *collector[T]) GetStatements() []*pgclient.Statement { return c.statements }

func (c *collector[T]) NewHandler(session *Session) func(Arrival) {
	records := new([]Record[T])
	c.bySession = append(c.bySession, records)
	return func(arrival Arrival) { *records = append(*records, c.execute(session, arrival)) }
}
