package sql_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/kvtest"
	"spate/internal/sql"
	"spate/internal/sql/catalog"
	"spate/internal/sql/pgtest"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// outcome is what a client sees of one statement.
type outcome struct {
	// header holds the names and types of the columns and the types of the parameters.
	header string
	rows   []string
	tag    string
	err    *sqlerr.Error
}

// database runs a statement with parameters in text format, in a transaction of its own.
type database interface {
	run(text string, parameters ...string) outcome
}

const nullText = "null"

func formatType(oid types.OID, modifier int32) string {
	if builtin := types.LookupOID(oid); builtin != nil {
		return builtin.WithModifier(modifier).String()
	}
	return "user-defined"
}

func formatHeader(columns, parameters []string) string {
	header := strings.Join(columns, ", ")
	if len(parameters) > 0 {
		header += " <- " + strings.Join(parameters, ", ")
	}
	return strings.TrimSpace(header)
}

// client is one session of an engine.
type client struct {
	ctx     context.Context
	db      kv.DB
	engine  *sql.Engine
	session sql.Session
}

func openClient(t testing.TB, db kv.DB, options sql.Options) *client {
	options.Context = t.Context()
	return (&client{ctx: t.Context(), db: db, engine: sql.NewEngine(db, options)}).newSession()
}

// newClient returns a client of a new in-memory database, in which it has run schema.
func newClient(t testing.TB, options sql.Options, schema ...string) *client {
	c := openClient(t, kvtest.New(), options)
	for _, statement := range schema {
		c.mustRun(t, statement)
	}
	return c
}

func (c *client) newSession() *client {
	return &client{c.ctx, c.db, c.engine, sql.Session{
		UserOID: catalog.BootstrapRoleOID, User: "postgres", Database: "spate", Settings: pgtest.Settings{"search_path": "public"}, TransactionTime: time.Now(),
	}}
}

func (c *client) begin() kv.Txn {
	txn, err := c.db.Begin(c.ctx, kv.Options{})
	if err != nil {
		panic(err)
	}
	return txn
}

// run repeats the transaction after a retryable error, as the session layer does.
func (c *client) run(text string, parameters ...string) outcome {
	for attempt := 1; ; attempt++ {
		if result := c.runOnce(text, parameters); result.err == nil || result.err.Code != sqlerr.SerializationFailure || attempt == 10 {
			return result
		}
		time.Sleep(time.Duration(attempt) * 10 * time.Millisecond)
	}
}

func (c *client) runOnce(text string, parameters []string) outcome {
	txn := c.begin()
	defer txn.Rollback()
	result := c.runIn(txn, text, parameters...)
	if result.err != nil {
		return result
	}
	err := c.engine.PrepareCommit(c.ctx, txn, &c.session)
	if err == nil {
		err = txn.Commit(c.ctx, kv.RequestRecord{})
	}
	result.err = sqlerr.Convert(err)
	return result
}

func (c *client) mustRun(t testing.TB, text string) []string {
	t.Helper()
	result := c.run(text)
	require.Nil(t, result.err, text)
	return result.rows
}

func (c *client) runIn(txn kv.Txn, text string, parameters ...string) (result outcome) {
	statement, err := c.engine.Prepare(txn, &c.session, text, nil)
	if err != nil {
		return outcome{err: sqlerr.Convert(err)}
	}
	var columns, parameterTypes []string
	for _, column := range statement.Columns {
		columns = append(columns, column.Name+" "+formatType(column.Type.OID, column.Type.Modifier))
	}
	sink := &textSink{columns: statement.Columns}
	request := sql.Request{Rows: sink, Parameters: make([]types.Value, len(parameters))}
	for index, parameterType := range statement.ParameterTypes {
		parameterTypes = append(parameterTypes, formatType(parameterType.OID, types.NoModifier))
		if index < len(parameters) && parameters[index] != nullText && err == nil {
			request.Parameters[index], err = parameterType.ParseText(parameters[index], c.engine.GetEnvironment(&c.session, statement))
		}
	}
	var completion sql.Result
	if err == nil {
		completion, err = c.engine.Execute(c.ctx, txn, &c.session, statement, request)
	}
	return outcome{formatHeader(columns, parameterTypes), sink.rows, string(completion.AppendTag(nil)), sqlerr.Convert(err)}
}

type textSink struct {
	columns []types.Field
	rows    []string
}

func (s *textSink) AddRow(row []types.Value, environment types.Environment) error {
	texts := make([]string, len(row))
	for index, value := range row {
		texts[index] = s.columns[index].Type.FormatText(value, environment)
	}
	s.rows = append(s.rows, strings.Join(texts, "|"))
	return nil
}

// postgres is a database on the reference server.
type postgres struct{ connection *pgconn.PgConn }

func connectPostgres(t *testing.T) *postgres {
	p := &postgres{pgtest.Connect(t, nil)}
	require.Nil(t, p.run("SET timezone = 'UTC'").err)
	require.Nil(t, p.run("SET jit = off").err)
	return p
}

func convertPostgresError(err error) outcome {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return outcome{err: sqlerr.New(failure.Code, "%s", failure.Message)}
	}
	panic(fmt.Sprintf("PostgreSQL connection failed: %v", err))
}

func (p *postgres) run(text string, parameters ...string) outcome {
	ctx := context.Background()
	description, err := p.connection.Prepare(ctx, "", text, nil)
	if err != nil {
		return convertPostgresError(err)
	}
	var columns, parameterTypes, rows []string
	for _, field := range description.Fields {
		columns = append(columns, field.Name+" "+formatType(field.DataTypeOID, field.TypeModifier))
	}
	for _, oid := range description.ParamOIDs {
		parameterTypes = append(parameterTypes, formatType(oid, types.NoModifier))
	}
	values := make([][]byte, len(parameters))
	for index, parameter := range parameters {
		if parameter != nullText {
			values[index] = []byte(parameter)
		}
	}
	result := p.connection.ExecPrepared(ctx, "", values, nil, nil).Read()
	if result.Err != nil {
		return convertPostgresError(result.Err)
	}
	for _, row := range result.Rows {
		texts := make([]string, len(row))
		for index, value := range row {
			if texts[index] = string(value); value == nil {
				texts[index] = nullText
			}
		}
		rows = append(rows, strings.Join(texts, "|"))
	}
	return outcome{header: formatHeader(columns, parameterTypes), rows: rows, tag: result.CommandTag.String()}
}
