package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"spate/internal/protocol/pgoutput"
	"spate/internal/protocol/pgoutput/pgoutputtest"
	"spate/internal/sql/pgcatalog"
)

var errWrongStream = errors.New("the stream is wrong")

// connectAs opens a connection with further connection parameters.
func (p *Process) connectAs(ctx context.Context, target *Proxy, parameters string) (*pgconn.PgConn, error) {
	config, err := pgconn.ParseConfig(connectionString + " " + parameters)
	if err != nil {
		return nil, err
	}
	p.configureDialing(config, target)
	return pgconn.ConnectConfig(ctx, config)
}

// consumer follows the publication "changes" through the slot "consumer".
type consumer struct {
	pgoutputtest.Replica
	process *Process
	// checkTransaction may be nil.
	checkTransaction func([]pgoutput.Message) error
}

func queryColumn(ctx context.Context, conn *pgconn.PgConn, statement string, column int) (string, error) {
	results, err := conn.Exec(ctx, statement).ReadAll()
	if err != nil {
		return "", err
	}
	return string(results[0].Rows[0][column]), nil
}

// copyTables creates the slot, and fills tables from its exported snapshot in another session.
func (c *consumer) copyTables(ctx context.Context, target *Proxy, tables map[string]*pgoutputtest.Table) error {
	conn, err := c.process.connectAs(ctx, target, "replication=database")
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if _, err := conn.Exec(ctx, "DROP_REPLICATION_SLOT consumer WAIT").ReadAll(); err != nil && getSQLState(err) != "42704" {
		return err
	}
	snapshotID, err := queryColumn(ctx, conn, "CREATE_REPLICATION_SLOT consumer LOGICAL pgoutput", 2)
	if err != nil {
		return err
	}
	reader, err := c.process.Connect(ctx, target)
	if err != nil {
		return err
	}
	defer reader.Close(ctx)
	time.Sleep(1500 * time.Millisecond) // Without the exporter, nodes keep old versions for 1 s.
	_, err = reader.Exec(ctx, "BEGIN; SET TRANSACTION SNAPSHOT '"+snapshotID+"'").ReadAll()
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		if err != nil {
			break
		}
		result := reader.ExecParams(ctx, "SELECT * FROM "+name, nil, nil, nil, nil).Read()
		err = result.Err
		for _, row := range pgoutputtest.DecodeResult(result) {
			err = errors.Join(err, tables[name].Insert(row))
		}
	}
	c.Replica = pgoutputtest.Replica{Tables: tables}
	return err
}

// startStream sends START_REPLICATION, and returns once the server has accepted it.
func startStream(ctx context.Context, conn *pgconn.PgConn, start uint64) error {
	conn.Frontend().Send(&pgproto3.Query{
		String: fmt.Sprintf("START_REPLICATION SLOT consumer LOGICAL %s (proto_version '1', publication_names 'changes')", pgcatalog.LSN(start)),
	})
	if err := conn.Frontend().Flush(); err != nil {
		return err
	}
	response, err := conn.ReceiveMessage(ctx)
	if failure, isError := response.(*pgproto3.ErrorResponse); isError {
		return pgconn.ErrorResponseToPgError(failure)
	}
	return err
}

// followStream applies and confirms transactions until isDone. With usesSlotPosition, the server chooses the start.
func (c *consumer) followStream(ctx context.Context, target *Proxy, usesSlotPosition bool, isDone func() bool) error {
	conn, err := c.process.connectAs(ctx, target, "replication=database")
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	start := c.Position
	if c.Reset(); usesSlotPosition {
		start = 0
	}
	var decoder pgoutput.Decoder
	for err = startStream(ctx, conn, start); err == nil && !isDone(); {
		var response pgproto3.BackendMessage
		response, err = conn.ReceiveMessage(ctx)
		switch response := response.(type) {
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(response)
		case *pgproto3.CopyData:
			err = c.applyCopyData(conn, &decoder, response.Data)
		}
	}
	if err == nil { // The server responds once it has stored the position and released the slot.
		conn.Frontend().Send(&pgproto3.CopyDone{})
		err = conn.Frontend().Flush()
	}
	for isReady := false; err == nil && !isReady; {
		var response pgproto3.BackendMessage
		response, err = conn.ReceiveMessage(ctx)
		_, isReady = response.(*pgproto3.ReadyForQuery)
	}
	return err
}

func (c *consumer) applyCopyData(conn *pgconn.PgConn, decoder *pgoutput.Decoder, data []byte) error {
	message, err := decoder.DecodeCopyData(append([]byte{}, data...))
	var transaction []pgoutput.Message
	if err == nil {
		transaction, err = c.Apply(message)
	}
	if err == nil && transaction != nil && c.checkTransaction != nil {
		err = c.checkTransaction(transaction)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errWrongStream, err)
	} else if message.Kind != pgoutput.Keepalive {
		return nil
	}
	conn.Frontend().Send(&pgproto3.CopyData{Data: pgoutput.EncodeStatusUpdate(c.Position, 0, false)})
	return conn.Frontend().Flush()
}

func readCurrentPosition(t *testing.T, admin *sqlClient) uint64 {
	position, err := pgcatalog.ParseLSN(string(admin.mustRunScript("SELECT pg_current_wal_lsn()")[0].Rows[0][0]))
	require.NoError(t, err)
	return uint64(position)
}

// catchUp follows the stream up to the cluster's current position.
func (c *consumer) catchUp(t *testing.T, admin *sqlClient) error {
	end := readCurrentPosition(t, admin)
	ctx, cancel := context.WithTimeout(c.process.Context(), statementTimeout)
	defer cancel()
	return c.followStream(ctx, admin.proxy, true, func() bool { return c.Position >= end })
}

func (c *consumer) requireEqualTables(t *testing.T, admin *sqlClient) {
	for _, name := range slices.Sorted(maps.Keys(c.Tables)) {
		expected := pgoutputtest.DecodeResult(admin.mustRunScript("SELECT * FROM " + name)[0])
		require.Equal(t, pgoutputtest.FormatRows(expected), pgoutputtest.FormatRows(c.Tables[name].ListRows()), "table %s", name)
	}
}
