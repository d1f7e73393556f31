package clients

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

const (
	// After blockedTimeout a statement is taken to wait for a lock, and the next one starts. A wrong guess gives
	// another interleaving, whose outcome must be serializable too.
	blockedTimeout  = 200 * time.Millisecond
	scheduleTimeout = time.Minute
)

// step is one statement of a session. result is set once it has run.
type step struct {
	session     int
	sql, result string
}

// schedule is an interleaving of the statements of several sessions.
type schedule struct {
	setup, teardown []string
	steps           []step
}

// history is the outcome of a schedule.
type history struct {
	// transactions are in the order in which they ended.
	transactions [][]step
	finalReads   []step
}

func (h history) String() string {
	var text strings.Builder
	for _, transaction := range append(slices.Clone(h.transactions), h.finalReads) {
		for _, step := range transaction {
			fmt.Fprintf(&text, "%d: %s => %s\n", step.session, strings.Join(strings.Fields(step.sql), " "), step.result)
		}
	}
	return text.String()
}

// runStatement returns the command tag and the sorted rows of sql, or its SQLSTATE.
func runStatement(ctx context.Context, conn *pgconn.PgConn, sql string) string {
	results, err := conn.Exec(ctx, sql).ReadAll()
	if code := getSQLState(err); code != "" {
		return "ERROR " + code
	} else if err != nil {
		return "FAILURE " + err.Error()
	}
	if len(results) == 0 { // sql is only a comment
		return ""
	}
	if results[0].CommandTag.String() == "EXPLAIN" { // plans differ between servers
		return "EXPLAIN"
	}
	var rows []string
	for _, row := range results[0].Rows {
		rows = append(rows, fmt.Sprintf("%q", row))
	}
	slices.Sort(rows)
	return results[0].CommandTag.String() + strings.Join(rows, "")
}

// scheduleRunner runs schedules in one schema of Spate or PostgreSQL.
type scheduleRunner struct {
	t          *testing.T
	schemaName string
	control    *pgx.Conn
	dsn        string
	sessions   map[int]*pgconn.PgConn
}

func newScheduleRunner(t *testing.T, dsn, schemaName string) *scheduleRunner {
	return &scheduleRunner{t: t, schemaName: schemaName, control: connect(t, dsn), dsn: dsn, sessions: map[int]*pgconn.PgConn{}}
}

// reset recreates the schema and the sessions' state, and returns the error of s.setup.
func (r *scheduleRunner) reset(s schedule) error {
	for _, step := range s.steps {
		if r.sessions[step.session] == nil {
			r.sessions[step.session] = connect(r.t, r.dsn).PgConn()
		}
	}
	for _, conn := range r.sessions {
		runStatement(r.t.Context(), conn, "ROLLBACK")
		require.Equal(r.t, "DISCARD ALL", runStatement(r.t.Context(), conn, "DISCARD ALL"))
	}
	for _, sql := range s.teardown {
		_, _ = r.control.Exec(r.t.Context(), sql) // fails if the setup has not run yet
	}
	execute(r.t, r.control, fmt.Sprintf("DROP SCHEMA IF EXISTS %[1]s CASCADE; CREATE SCHEMA %[1]s", r.schemaName))
	for _, sql := range s.setup {
		if _, err := r.control.Exec(r.t.Context(), sql); err != nil {
			return err
		}
	}
	return nil
}

func (r *scheduleRunner) listTables() []string {
	rows, _ := r.control.Query(r.t.Context(), "SELECT quote_ident(tablename) FROM pg_tables WHERE schemaname = $1 ORDER BY 1", r.schemaName)
	tables, err := pgx.CollectRows(rows, pgx.RowTo[string])
	require.NoError(r.t, err)
	return tables
}

func (r *scheduleRunner) readTables() (reads []step) {
	for _, table := range r.listTables() {
		sql := "SELECT * FROM " + table
		reads = append(reads, step{sql: sql, result: runStatement(r.t.Context(), r.control.PgConn(), sql)})
	}
	return reads
}

// runConcurrently starts each step once the earlier ones have ended or are blocked, then commits open transactions.
func (r *scheduleRunner) runConcurrently(steps []step) (h history) {
	ctx, cancel := context.WithTimeout(r.t.Context(), scheduleTimeout)
	defer cancel()
	var mutex sync.Mutex
	var group sync.WaitGroup
	openTransactions, lastDone := map[int][]step{}, map[int]chan struct{}{}
	start := func(s step, isFinal bool) {
		previous, done, conn := lastDone[s.session], make(chan struct{}), r.sessions[s.session]
		lastDone[s.session] = done
		group.Go(func() {
			defer close(done)
			if previous != nil {
				<-previous
			}
			if isFinal && conn.TxStatus() == 'I' {
				return
			}
			s.result = runStatement(ctx, conn, s.sql)
			mutex.Lock()
			defer mutex.Unlock()
			openTransactions[s.session] = append(openTransactions[s.session], s)
			if conn.TxStatus() == 'I' || conn.IsClosed() {
				h.transactions = append(h.transactions, openTransactions[s.session])
				delete(openTransactions, s.session)
			}
		})
		select {
		case <-done:
		case <-time.After(blockedTimeout):
		}
	}
	for _, s := range steps {
		start(s, false)
	}
	for _, session := range slices.Sorted(maps.Keys(lastDone)) {
		start(step{session: session, sql: "COMMIT"}, true)
	}
	group.Wait()
	require.NotContains(r.t, h.String(), "=> FAILURE")
	h.finalReads = r.readTables()
	return h
}
