//go:build faults

package e2e

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/bench/driver"
	"spate/internal/bench/pgclient"
	"spate/internal/check"
)

// probeTimeout exceeds the 30 s after which the proxy answers 40003.
const probeTimeout = 60 * time.Second

// probe is one attempt to insert a row. It is never retried, so its duration is the server's alone.
type probe struct {
	id         int64
	start, end time.Time
	err        error
}

// describeResult returns "committed", a SQLSTATE with its detail, or driver.ErrorConnection.
func (p probe) describeResult() string {
	if p.err == nil {
		return "committed"
	}
	if pgError, ok := errors.AsType[*pgconn.PgError](p.err); ok && pgclient.GetSQLState(p.err) != "" {
		return strings.TrimSpace(pgError.Code + " " + pgError.Detail)
	}
	return driver.ErrorConnection
}

// prober inserts rows into the partitions of shows, one connection per show, and records every attempt.
type prober struct {
	// byShow may be read once stop has returned.
	byShow [][]probe
	stop   func()
}

// startProber sends each show's next probe once the last has ended and interval has passed.
func startProber(c *Cluster, shows []int, interval time.Duration) *prober {
	endpoints, err := pgclient.ParseEndpoints(c.DSN)
	require.NoError(c.t, err)
	// The name of the first column puts the table into the partitions of the on-sale's shows.
	require.NoError(c.t, endpoints.RunScript(c.t.Context(), "CREATE TABLE probes (show_id int, probe_id bigint, PRIMARY KEY (show_id, probe_id))"))
	ctx, cancel := context.WithCancel(c.t.Context())
	var goroutines sync.WaitGroup
	var lastID atomic.Int64
	p := &prober{byShow: make([][]probe, len(shows)), stop: func() { cancel(); goroutines.Wait() }}
	c.t.Cleanup(p.stop)
	for index, show := range shows {
		conn := c.Connect()
		goroutines.Go(func() {
			defer func() { _ = conn.Close(context.Background()) }()
			for ctx.Err() == nil {
				if conn.IsClosed() {
					if next, err := pgx.ConnectConfig(ctx, conn.Config()); err == nil {
						conn = next
					}
					sleep(ctx, 100*time.Millisecond)
					continue
				}
				attempt := sendProbe(conn, show, lastID.Add(1))
				p.byShow[index] = append(p.byShow[index], attempt)
				sleep(ctx, time.Until(attempt.start.Add(interval)))
			}
		})
	}
	return p
}

func sendProbe(conn *pgx.Conn, show int, id int64) probe {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	start := time.Now()
	_, err := conn.Exec(ctx, "INSERT INTO probes VALUES ($1, $2)", show, id)
	return probe{id, start, time.Now(), err}
}

// selectShows returns count show IDs spread evenly over showCount.
func selectShows(count, showCount int) (shows []int) {
	for index := range count {
		shows = append(shows, index*showCount/count)
	}
	return shows
}

// check requires that every acknowledged probe is present, and none that was refused.
func (p *prober) check(t *testing.T, conn *pgx.Conn) {
	rows, _ := conn.Query(t.Context(), "SELECT probe_id FROM probes") // CollectRows returns the error
	ids, err := pgx.CollectRows(rows, pgx.RowTo[int64])
	require.NoError(t, err)
	slices.Sort(ids)
	for _, attempt := range slices.Concat(p.byShow...) {
		_, isPresent := slices.BinarySearch(ids, attempt.id)
		if outcome := pgclient.GetOutcome(attempt.err); outcome != check.Unknown {
			assert.Equal(t, outcome == check.Committed, isPresent, "presence of probe %d, sent at %v, with error %v", attempt.id, attempt.start, attempt.err)
			assert.True(t, attempt.err == nil || pgclient.IsRetryable(attempt.err), "probe %d has an unexpected error: %v", attempt.id, attempt.err)
		}
	}
}

// formatResults lists the count and the longest duration of each result.
func (p *prober) formatResults() string {
	counts, longest := map[string]int{}, map[string]time.Duration{}
	for _, attempt := range slices.Concat(p.byShow...) {
		result := attempt.describeResult()
		counts[result]++
		longest[result] = max(longest[result], attempt.end.Sub(attempt.start))
	}
	var text strings.Builder
	for _, result := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&text, "%8d probes, longest %8v: %s\n", counts[result], longest[result].Round(time.Millisecond), result)
	}
	return text.String()
}

// listLongestGaps returns, in ascending order, each show's longest time between two acknowledgements that
// overlaps the period from start to end.
func (p *prober) listLongestGaps(start, end time.Time) (gaps []time.Duration) {
	for _, probes := range p.byShow {
		var longest time.Duration
		previous := probes[0].start
		for index, attempt := range probes {
			if attempt.err != nil && index < len(probes)-1 {
				continue
			}
			if attempt.end.After(start) && previous.Before(end) {
				longest = max(longest, attempt.end.Sub(previous))
			}
			previous = attempt.end
		}
		gaps = append(gaps, longest.Round(time.Millisecond))
	}
	slices.Sort(gaps)
	return gaps
}

// sleep returns false if ctx has ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
