package plpgsql_test

import (
	"context"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/kvtest"
	"spate/internal/sql"
	"spate/internal/sql/catalog"
	"spate/internal/sql/pgtest"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

var record = flag.Bool("record", false, "write the outcomes of PostgreSQL into the scripts in testdata")

// A script is a sequence of statements separated by blank lines. Each is followed by its outcome in
// PostgreSQL, in lines that start with outcomePrefix.
const outcomePrefix = "\n--> "

// outcome collects notices, rows and an error as lines of text.
type outcome []string

// addMessage keeps the text only of what RAISE sends. Other messages need not equal PostgreSQL's.
func (o *outcome) addMessage(severity, code, routine string, texts ...string) {
	line := severity + " " + code
	if routine == "exec_stmt_raise" {
		line += " " + strings.TrimRight(strings.Join(texts, " | "), " |")
	}
	*o = append(*o, line)
}

func (o outcome) String() string {
	return strings.ReplaceAll(strings.Join(append([]string{""}, o...), "\n"), "\n", outcomePrefix)
}

// database runs each statement in its own transaction.
type database struct {
	store   kv.DB
	engine  *sql.Engine
	session sql.Session
	columns []types.Field
	outcome outcome
}

func newDatabase() *database {
	d := &database{store: kvtest.New()}
	d.engine = sql.NewEngine(d.store, sql.Options{})
	d.session.UserOID = catalog.BootstrapRoleOID
	d.session.SendNotice = func(notice *sqlerr.Error) {
		d.outcome.addMessage(notice.Severity, notice.Code, notice.Routine, notice.Message, notice.Detail, notice.Hint)
	}
	return d
}

func (d *database) AddRow(row []types.Value, environment types.Environment) error {
	texts := make([]string, len(row))
	for index, value := range row {
		texts[index] = d.columns[index].Type.FormatText(value, environment)
	}
	d.outcome = append(d.outcome, "["+strings.Join(texts, " | ")+"]")
	return nil
}

func (d *database) execute(ctx context.Context, text string) error {
	txn, err := d.store.Begin(ctx, kv.Options{})
	if err != nil {
		return err
	}
	defer txn.Rollback()
	d.outcome, d.session.TransactionTime = nil, time.Now()
	statement, err := d.engine.Prepare(txn, &d.session, text, nil)
	if err != nil {
		return err
	}
	d.columns = statement.Columns
	if _, err := d.engine.Execute(ctx, txn, &d.session, statement, sql.Request{Rows: d}); err != nil {
		return err
	}
	return txn.Commit(ctx, kv.RequestRecord{})
}

func (d *database) getOutcome(t *testing.T, text string) string {
	if failure := sqlerr.Convert(d.execute(t.Context(), text)); failure != nil {
		t.Log(failure)
		d.outcome.addMessage("ERROR", failure.Code, failure.Routine, failure.Message, failure.Detail, failure.Hint)
	}
	return d.outcome.String()
}

// newReference returns a function that gives PostgreSQL's outcome of a statement.
func newReference(t *testing.T) func(text string) string {
	var lines outcome
	connection := pgtest.Connect(t, func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		lines.addMessage(notice.Severity, notice.Code, notice.Routine, notice.Message, notice.Detail, notice.Hint)
	})
	return func(text string) string {
		lines = nil
		result := connection.ExecParams(t.Context(), text, nil, nil, nil, nil).Read()
		for _, row := range result.Rows {
			texts := make([]string, len(row))
			for index, value := range row {
				if texts[index] = string(value); value == nil {
					texts[index] = "null"
				}
			}
			lines = append(lines, "["+strings.Join(texts, " | ")+"]")
		}
		if failure, ok := errors.AsType[*pgconn.PgError](result.Err); ok {
			lines.addMessage("ERROR", failure.Code, failure.Routine, failure.Message, failure.Detail, failure.Hint)
		} else {
			require.NoError(t, result.Err)
		}
		return lines.String()
	}
}

type scriptStep struct{ statement, expected string }

func readScripts(t testing.TB) map[string][]scriptStep {
	paths, err := filepath.Glob("testdata/*.sql")
	require.NoError(t, err)
	scripts := map[string][]scriptStep{}
	for _, path := range paths {
		script, err := os.ReadFile(path)
		require.NoError(t, err)
		for step := range strings.SplitSeq(strings.TrimSpace(string(script)), "\n\n") {
			statement, _, _ := strings.Cut(step, outcomePrefix)
			scripts[path] = append(scripts[path], scriptStep{statement, step[len(statement):]})
		}
	}
	return scripts
}

func TestScriptsOnPostgreSQL(t *testing.T) {
	for path, steps := range readScripts(t) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			getOutcome := newReference(t)
			var recorded []string
			for _, step := range steps {
				actual := getOutcome(step.statement)
				if recorded = append(recorded, step.statement+actual); !*record {
					assert.Equal(t, step.expected, actual, step.statement)
				}
			}
			if *record {
				require.NoError(t, os.WriteFile(path, []byte(strings.Join(recorded, "\n\n")+"\n"), 0o644))
			}
		})
	}
}

func TestScripts(t *testing.T) {
	for path, steps := range readScripts(t) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			d := newDatabase()
			for _, step := range steps {
				if actual := d.getOutcome(t, step.statement); actual != step.expected {
					t.Errorf("%s\nexpected:%s\nactual:%s", step.statement, step.expected, actual)
				}
			}
		})
	}
}
