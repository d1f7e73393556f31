package sqlgen

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
)

// requestTimeout exceeds the end of every fault plus the time for which a proxy looks an outcome up.
const requestTimeout = 2 * time.Minute

// SQLSTATEs. The last two stand for errors that the server does not send.
const (
	serializationFailure = "40001"
	unknownOutcome       = "40003"
	lockNotAvailable     = "55P03"
	queryCanceled        = "57014"
	adminShutdown        = "57P01"
	connectionFailure    = "08006"
	requestTimedOut      = "timeout"
)

// Result is the reply to one statement.
type Result struct {
	Tag string
	// Rows holds the values of each row, separated by |. They are sorted unless the statement defines their order.
	Rows []string
	// Code is the SQLSTATE of an error.
	Code, Message string
	// SentAt and ReceivedAt are those of the request.
	SentAt, ReceivedAt time.Duration
}

func (r *Result) isEqual(other *Result) bool {
	return r.Code == other.Code && r.Tag == other.Tag && slices.Equal(r.Rows, other.Rows)
}

// listIntegers parses a result of one integer column.
func (r *Result) listIntegers() (values []int) {
	for _, row := range r.Rows {
		if value, err := strconv.Atoi(row); err == nil { // otherwise it is NULL
			values = append(values, value)
		}
	}
	return values
}

func (r *Result) String() string {
	if r.Code != "" {
		return fmt.Sprintf("ERROR %s %s", r.Code, r.Message)
	} else if len(r.Rows) == 0 {
		return r.Tag
	}
	return fmt.Sprintf("%s %v", r.Tag, r.Rows)
}

func newErrorResult(err error) Result {
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok {
		return Result{Code: serverError.Code, Message: serverError.Message + " " + serverError.Detail}
	} else if errors.Is(err, context.DeadlineExceeded) {
		return Result{Code: requestTimedOut, Message: fmt.Sprintf("no reply within %v", requestTimeout)}
	}
	return Result{Code: connectionFailure, Message: err.Error()}
}

func newResult(statement Statement, received *pgconn.Result) Result {
	result := Result{Tag: received.CommandTag.String()}
	for _, values := range received.Rows {
		for index, value := range values {
			if value == nil {
				values[index] = []byte("NULL")
			}
		}
		result.Rows = append(result.Rows, string(bytes.Join(values, []byte("|"))))
	}
	if !statement.IsOrdered {
		slices.Sort(result.Rows)
	}
	return result
}

// connection sends statements, and converts every reply or error to a Result.
type connection struct {
	// ctx ends with the server's process.
	ctx  context.Context
	conn *pgconn.PgConn
	// origin is the time from which results count.
	origin time.Time
}

// sendRequest returns the results of the statements that completed, and the end of the request, which has the error if there is one.
func (c *connection) sendRequest(statements []Statement, isExtended bool) (results []Result, end Result) {
	ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
	defer cancel()
	sentAt := time.Since(c.origin)
	received, err := c.exchangeMessages(ctx, statements, isExtended)
	if err != nil {
		end = newErrorResult(err)
	}
	end.SentAt, end.ReceivedAt = sentAt, time.Since(c.origin)
	for index, reply := range received {
		if reply.Err != nil {
			break
		}
		result := newResult(statements[index], reply)
		result.SentAt, result.ReceivedAt = end.SentAt, end.ReceivedAt
		results = append(results, result)
	}
	return results, end
}

// exchangeMessages accepts COPY only as the single statement.
func (c *connection) exchangeMessages(ctx context.Context, statements []Statement, isExtended bool) ([]*pgconn.Result, error) {
	if statements[0].isCopy() {
		result, err := c.runCopy(ctx, statements[0])
		if err != nil {
			return nil, err
		}
		return []*pgconn.Result{result}, nil
	}
	if !isExtended {
		var texts []string
		for _, statement := range statements {
			texts = append(texts, statement.formatWithLiterals())
		}
		return c.conn.Exec(ctx, strings.Join(texts, "; ")).ReadAll()
	}
	batch := &pgconn.Batch{}
	for _, statement := range statements {
		var values [][]byte
		for _, argument := range statement.Arguments {
			values = append(values, []byte(strconv.Itoa(argument)))
		}
		batch.ExecParams(statement.formatWithParameters(1), values, slices.Repeat([]uint32{pgtype.Int4OID}, len(values)), nil, nil)
	}
	return c.conn.ExecBatch(ctx, batch).ReadAll()
}

// runCopy avoids PgConn.CopyFrom, which waits for a mutex during a read and so stops virtual time.
func (c *connection) runCopy(ctx context.Context, statement Statement) (*pgconn.Result, error) {
	result, frontend := &pgconn.Result{}, c.conn.Frontend()
	frontend.Send(&pgproto3.Query{String: statement.formatWithLiterals()})
	for {
		if err := frontend.Flush(); err != nil {
			return nil, err
		}
		message, err := c.conn.ReceiveMessage(ctx)
		if err != nil {
			return nil, err
		}
		switch message := message.(type) {
		case *pgproto3.CopyInResponse:
			frontend.Send(&pgproto3.CopyData{Data: []byte(statement.CopyInput)})
			frontend.Send(&pgproto3.CopyDone{})
		case *pgproto3.CopyData:
			result.Rows = append(result.Rows, bytes.Split(bytes.TrimSuffix(bytes.Clone(message.Data), []byte("\n")), []byte("\t")))
		case *pgproto3.CommandComplete:
			result.CommandTag = pgconn.NewCommandTag(string(message.CommandTag))
		case *pgproto3.ErrorResponse:
			result.Err = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			return result, result.Err
		}
	}
}

func (c *connection) runStatement(statement Statement, isExtended bool) Result {
	results, end := c.sendRequest([]Statement{statement}, isExtended)
	if end.Code != "" {
		return end
	}
	return results[0]
}

func (c *connection) runText(text string, arguments ...int) Result {
	return c.runStatement(newStatement(text, arguments...), false)
}

// runWithRetries is runText that repeats a transaction after 40001, for up to requestTimeout. Any other error is a failure.
func (c *connection) runWithRetries(text string) (Result, *Failure) {
	for deadline := time.Now().Add(requestTimeout); ; time.Sleep(50 * time.Millisecond) {
		if result := c.runText(text); result.Code == "" {
			return result, nil
		} else if result.Code != serializationFailure || time.Now().After(deadline) {
			return result, newErrorFailure(nil, text, &result)
		}
	}
}

func (c *connection) runSetup(script *Script) *Failure {
	for _, text := range script.Setup {
		if _, failure := c.runWithRetries(text); failure != nil {
			failure.Check = checkSetup
			return failure
		}
	}
	return nil
}

// readTables returns the rows of all tables, each after the name of its table.
func (c *connection) readTables() (rows []string, _ *Failure) {
	tables, failure := c.runWithRetries("SELECT tablename FROM pg_tables WHERE schemaname = 'public'")
	for _, name := range tables.Rows {
		result, failure := c.runWithRetries(fmt.Sprintf("SELECT '%s', * FROM %[1]s", name))
		if failure != nil {
			return nil, failure
		}
		rows = append(rows, result.Rows...)
	}
	return rows, failure
}

func (c *connection) close() { _ = c.conn.Close(c.ctx) }
