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

	"spate/internal/base/ctxtime"
	"spate/internal/bench/driver"
	"spate/internal/bench/pgclient"
	"spate/internal/check"
)

// probeTimeout exceeds the 30 s after which the proxy responds with 40003.
const probeTimeout = 60 * time.Second

// Statements of a probe, whose parameters are a show and an ID. The last two also use the partition of show 1.
const (
	insertProbe          = "INSERT INTO probes VALUES ($1, $2)"
	insertSpanningProbe  = "INSERT INTO probes VALUES ($1, $2), (1, -$2::bigint)"
	insertDependentProbe = "INSERT INTO probes SELECT show_id, $2 FROM shows WHERE show_id = $1 AND EXISTS (SELECT FROM shows WHERE show_id = 1)"
)

// probe is one attempt to insert a row. It is never retried, so its duration is the server's alone.
type probe struct {
	id         int64
	isSpanning bool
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

// prober inserts rows into the partitions of shows, and records every attempt.
type prober struct {
	cluster  *Cluster
	shows    []int
	interval time.Duration

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	lastID     atomic.Int64
	// byConnection may be read once stop has returned.
	byConnection []*[]probe
}

// startProber opens a connection per show. Each sends its next probe once the last has ended and interval has passed.
func startProber(c *Cluster, shows []int, interval time.Duration) *prober {
	endpoints, err := pgclient.ParseEndpoints(c.DSN)
	require.NoError(c.t, err)
	// The name of the first column puts the table into the partitions of the on-sale's shows.
	require.NoError(c.t, endpoints.RunScript(c.t.Context(), "CREATE TABLE probes (show_id int, probe_id bigint, PRIMARY KEY (show_id, probe_id))"))
	p := &prober{cluster: c, shows: shows, interval: interval}
	p.ctx, p.cancel = context.WithCancel(c.t.Context())
	c.t.Cleanup(p.stop)
	p.addConnections(insertProbe)
	return p
}

// addConnections opens another connection per show, so that probes continue while earlier ones wait.
func (p *prober) addConnections(statement string) {
	for _, show := range p.shows {
		conn, probes := p.cluster.Connect(), new([]probe)
		p.byConnection = append(p.byConnection, probes)
		p.goroutines.Go(func() {
			defer func() { _ = conn.Close(context.Background()) }()
			for p.ctx.Err() == nil {
				if conn.IsClosed() {
					if next, err := pgx.ConnectConfig(p.ctx, conn.Config()); err == nil {
						conn = next
					}
					ctxtime.Sleep(p.ctx, 100*time.Millisecond)
					continue
				}
				attempt := sendProbe(conn, statement, show, p.lastID.Add(1))
				*probes = append(*probes, attempt)
				ctxtime.Sleep(p.ctx, time.Until(attempt.start.Add(p.interval)))
			}
		})
	}
}

// stop waits for the outstanding probes.
func (p *prober) stop() {
	p.cancel()
	p.goroutines.Wait()
}

func (p *prober) listProbes() (all []probe) {
	for _, probes := range p.byConnection {
		all = append(all, *probes...)
	}
	return all
}

func sendProbe(conn *pgx.Conn, statement string, show int, id int64) probe {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	start := time.Now()
	_, err := conn.Exec(ctx, statement, show, id)
	return probe{id, statement == insertSpanningProbe, start, time.Now(), err}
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
	for _, attempt := range p.listProbes() {
		_, isPresent := slices.BinarySearch(ids, attempt.id)
		_, hasSecondRow := slices.BinarySearch(ids, -attempt.id)
		assert.Equal(t, isPresent && attempt.isSpanning, hasSecondRow, "presence of the second row of probe %d", attempt.id)
		if outcome := pgclient.GetOutcome(attempt.err); outcome != check.Unknown {
			assert.Equal(t, outcome == check.Committed, isPresent, "presence of probe %d, sent at %v, with error %v", attempt.id, attempt.start, attempt.err)
			assert.True(t, attempt.err == nil || pgclient.IsRetryable(attempt.err), "probe %d has an unexpected error: %v", attempt.id, attempt.err)
		}
	}
}

// formatResults lists the count and the longest duration of each result.
func (p *prober) formatResults() string {
	counts, longest := map[string]int{}, map[string]time.Duration{}
	for _, attempt := range p.listProbes() {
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

// listLongestGaps returns each connection's longest time between two acknowledgements that
// overlaps the period from start to end.
func (p *prober) listLongestGaps(start, end time.Time) (gaps []time.Duration) {
	for _, connectionProbes := range p.byConnection {
		probes := *connectionProbes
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
	return gaps
}
