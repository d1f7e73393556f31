package ddl_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/sql"
	"spate/internal/sql/catalog"
	"spate/internal/sql/pgtest"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// runner runs one statement, with input as the data of COPY FROM, and returns its outcome as lines.
type runner interface {
	run(statement, input string) []string
}

// formatError shows the SQLSTATE, and the texts where applications depend on them.
func formatError(code, message, detail, context string) []string {
	lines := []string{"error " + code}
	if strings.HasPrefix(code, "23") {
		lines = append(lines, message+" / "+detail)
	}
	if location, _, _ := strings.Cut(context, ":"); strings.HasPrefix(location, "COPY") {
		if code == sqlerr.BadCopyFileFormat {
			location, _, _ = strings.Cut(location, ", column")
		}
		lines = append(lines, location)
	}
	return lines
}

func formatOutcome(rows []string, output, tag string) []string {
	if output != "" {
		rows = append(rows, fmt.Sprintf("%q", output))
	}
	if len(rows) > 0 {
		return rows
	}
	return []string{tag}
}

// spateSession does what the proxy does for BEGIN, COMMIT, ROLLBACK and single statements.
type spateSession struct {
	db          kv.DB
	engine      *sql.Engine
	session     sql.Session
	transaction kv.Txn
	columns     []types.Field
	rows        []string
	notices     []string
}

func newSpateSession(db kv.DB, engine *sql.Engine) *spateSession {
	s := &spateSession{db: db, engine: engine, session: sql.Session{
		User: "postgres", UserOID: catalog.BootstrapRoleOID, Database: "spate", Settings: pgtest.Settings{"search_path": "public"}, TransactionTime: time.Now(),
	}}
	s.session.SendNotice = func(notice *sqlerr.Error) { s.notices = append(s.notices, notice.Message) }
	return s
}

func (s *spateSession) AddRow(row []types.Value, environment types.Environment) error {
	texts := make([]string, len(row))
	for index, value := range row {
		texts[index] = s.columns[index].Type.FormatText(value, environment)
	}
	s.rows = append(s.rows, strings.Join(texts, "|"))
	return nil
}

func (s *spateSession) run(statement, input string) []string {
	var output strings.Builder
	s.rows = nil
	tag, err := s.execute(context.Background(), statement, sql.Request{Rows: s, CopyInput: iotest.OneByteReader(strings.NewReader(input)), CopyOutput: &output})
	if failure := sqlerr.Convert(err); failure != nil {
		return append(formatError(failure.Code, failure.Message, failure.Detail, failure.Context), commentPrefix+failure.Message)
	}
	return formatOutcome(s.rows, output.String(), tag)
}

// execute ends a transaction block at the first error.
func (s *spateSession) execute(ctx context.Context, text string, request sql.Request) (tag string, err error) {
	isInBlock := s.transaction != nil || text == "BEGIN"
	if s.transaction == nil {
		if s.transaction, err = s.db.Begin(ctx, kv.Options{}); err != nil {
			return "", err
		}
	}
	if tag = text; text != "BEGIN" && text != "COMMIT" && text != "ROLLBACK" {
		tag, err = s.executeStatement(ctx, text, request)
	}
	if err == nil && (text == "COMMIT" || !isInBlock) {
		if err = s.engine.PrepareCommit(ctx, s.transaction, &s.session); err == nil {
			err = s.transaction.Commit(ctx, kv.RequestRecord{})
		}
	} else if err == nil && text != "ROLLBACK" {
		return tag, nil
	}
	s.transaction.Rollback()
	s.transaction = nil
	return tag, err
}

func (s *spateSession) executeStatement(ctx context.Context, text string, request sql.Request) (string, error) {
	statement, err := s.engine.Prepare(s.transaction, &s.session, text, nil)
	if err != nil {
		return "", err
	}
	s.columns = statement.Columns
	result, err := s.engine.Execute(ctx, s.transaction, &s.session, statement, request)
	return string(result.AppendTag(nil)), err
}

type postgresSession struct{ connection *pgconn.PgConn }

// connectPostgres returns a session in a new database.
func connectPostgres(t *testing.T) *postgresSession {
	connection := pgtest.Connect(t, nil)
	require.NoError(t, connection.Exec(t.Context(), "SET timezone = 'UTC'").Close())
	return &postgresSession{connection}
}

func (s *postgresSession) run(statement, input string) []string {
	ctx := context.Background()
	var output strings.Builder
	result := &pgconn.Result{}
	switch upper := strings.ToUpper(statement); {
	case strings.Contains(upper, "FROM STDIN"):
		result.CommandTag, result.Err = s.connection.CopyFrom(ctx, strings.NewReader(input), statement)
	case strings.Contains(upper, "TO STDOUT"):
		result.CommandTag, result.Err = s.connection.CopyTo(ctx, &output, statement)
	default:
		result = s.connection.ExecParams(ctx, statement, nil, nil, nil, nil).Read()
	}
	if failure, ok := errors.AsType[*pgconn.PgError](result.Err); ok {
		_ = s.connection.Exec(ctx, "ROLLBACK").Close()
		return formatError(failure.Code, failure.Message, failure.Detail, failure.Where)
	} else if result.Err != nil {
		return []string{result.Err.Error()}
	}
	var rows []string
	for _, row := range result.Rows {
		texts := make([]string, len(row))
		for index, value := range row {
			if texts[index] = string(value); value == nil {
				texts[index] = "null"
			}
		}
		rows = append(rows, strings.Join(texts, "|"))
	}
	return formatOutcome(rows, output.String(), result.CommandTag.String())
}
