package pgclient

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// Conn is one connection. It is not safe for concurrent use.
type Conn struct {
	pgConn   *pgconn.PgConn
	isClosed bool
	prepared []*Statement
	call     Call
	row      Row

	// exchange uses socket directly while pgConn is idle. input[inputOffset:] is unread.
	socket             net.Conn
	input, output, tag []byte
	inputOffset        int
}

var (
	begin    = &Statement{Name: "begin", SQL: "BEGIN"}
	commit   = &Statement{Name: "commit", SQL: "COMMIT"}
	rollback = &Statement{Name: "rollback", SQL: "ROLLBACK"}
)

// TransactionStatements are the statements that RunTransaction uses, for Endpoints.Connect.
var TransactionStatements = []*Statement{begin, commit, rollback}

// Close closes the connection.
func (c *Conn) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	c.isClosed = true
	_ = c.pgConn.Close(ctx) // the socket is closed in any case
}

// IsClosed reports whether the connection was closed or has broken.
func (c *Conn) IsClosed() bool { return c.isClosed }

// SetDeadline makes all I/O after deadline fail and break the connection. It is much cheaper than
// a context per statement.
func (c *Conn) SetDeadline(deadline time.Time) {
	_ = c.socket.SetDeadline(deadline) // fails only on a closed socket, as the next I/O will
}

func (c *Conn) prepare(ctx context.Context, statement *Statement) error {
	if slices.Contains(c.prepared, statement) {
		return nil
	}
	_, err := c.pgConn.Prepare(ctx, statement.Name, statement.SQL, statement.ParameterTypes)
	if err := c.reclaimSocket(ctx, err); err != nil {
		return fmt.Errorf("prepare %s: %w", statement.Name, err)
	}
	c.prepared = append(c.prepared, statement)
	return nil
}

// closeIfBroken closes the connection unless err is nil or an ordinary error from the server.
func (c *Conn) closeIfBroken(err error) error {
	if err != nil && GetSQLState(err) == "" {
		c.Close()
	}
	return err
}

// reclaimSocket must follow every use of pgConn, which may leave a background read pending on the
// socket. It returns err, the result of that use.
func (c *Conn) reclaimSocket(ctx context.Context, err error) error {
	if c.closeIfBroken(err) != nil && c.isClosed {
		return err
	}
	if syncErr := c.pgConn.SyncConn(ctx); syncErr != nil {
		c.Close()
		return syncErr
	}
	return err
}

// Bind starts a call of statement, which is prepared on first use.
func (c *Conn) Bind(statement *Statement) *Call {
	if c.call.buffer == nil {
		c.call.buffer = make([]byte, 0, 128) // not nil, so that an empty value is not sent as NULL
	}
	c.call = Call{conn: c, statement: statement, buffer: c.call.buffer[:0], values: c.call.values[:0]}
	return &c.call
}

// Query runs the call, passes each result row to onRow if it is not nil, and returns the number of
// rows returned or affected. An error can follow the rows, when the commit fails.
func (c *Call) Query(onRow func(*Row)) (int, error) {
	tag, err := c.execute(onRow)
	rowCount, _ := strconv.Atoi(string(tag[bytes.LastIndexByte(tag, ' ')+1:])) // 0 if the tag has no count
	return rowCount, err
}

// Exec runs the call and discards its result.
func (c *Call) Exec() error {
	_, err := c.execute(nil)
	return err
}

func (c *Call) execute(onRow func(*Row)) (tag []byte, err error) {
	conn := c.conn
	if err := conn.prepare(context.Background(), c.statement); err != nil {
		return nil, err
	}
	conn.row.isMalformed = false
	tag, err = conn.executePrepared(c.statement.Name, c.values, onRow)
	if conn.closeIfBroken(err) == nil && conn.row.isMalformed {
		err = ErrMalformedRow
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.statement.Name, err)
	}
	return tag, nil
}

// ExecSimple runs sql through the simple query protocol.
func (c *Conn) ExecSimple(sql string) error {
	ctx := context.Background()
	return c.reclaimSocket(ctx, c.pgConn.Exec(ctx, sql).Close())
}

// The rows of COPY's binary format lie between these.
const (
	BinaryCopyHeader  = "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	BinaryCopyTrailer = "\xff\xff"
)

// CopyFrom runs a COPY FROM STDIN statement on data.
func (c *Conn) CopyFrom(statement *Statement, data []byte) error {
	ctx := context.Background()
	_, err := c.pgConn.CopyFrom(ctx, bytes.NewReader(data), statement.SQL)
	if err := c.reclaimSocket(ctx, err); err != nil {
		return fmt.Errorf("%s: %w", statement.Name, err)
	}
	return nil
}

// RunTransaction runs body between BEGIN and COMMIT, and rolls back if body fails.
func (c *Conn) RunTransaction(body func() error) error {
	err := c.Bind(begin).Exec()
	if err == nil {
		err = body()
	}
	if err != nil {
		if !c.IsClosed() && c.Bind(rollback).Exec() != nil {
			c.Close() // the transaction state is not known, so the connection cannot be reused
		}
		return notCommittedError{err}
	}
	tag, err := c.Bind(commit).execute(nil)
	if err == nil && string(tag) != "COMMIT" {
		return notCommittedError{fmt.Errorf("COMMIT returned tag=%q", tag)}
	}
	return err
}
