//go:build faults

package e2e

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"spate/internal/protocol/pgoutput"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/types"
)

// openStream starts a stream of the publication "sale".
func openStream(t *testing.T, c *Cluster, slot string) *pgconn.PgConn {
	config, err := pgconn.ParseConfig(c.DSN)
	require.NoError(t, err)
	config.RuntimeParams["replication"] = "database"
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	conn.Frontend().Send(&pgproto3.Query{String: "START_REPLICATION SLOT " + slot + " LOGICAL 0/0 (proto_version '1', publication_names 'sale')"})
	require.NoError(t, conn.Frontend().Flush())
	return conn
}

// readStream counts the changes until isDone, and returns the sorted delays from each commit to its arrival.
func readStream(t *testing.T, conn *pgconn.PgConn, isDone func(position uint64) bool) (rowCount int, lags []time.Duration) {
	var decoder pgoutput.Decoder
	for position := uint64(0); !isDone(position); {
		response, err := conn.ReceiveMessage(context.Background())
		require.NoError(t, err)
		data, isData := response.(*pgproto3.CopyData)
		if !isData {
			require.IsType(t, &pgproto3.CopyBothResponse{}, response)
			continue
		}
		message, err := decoder.DecodeCopyData(data.Data)
		require.NoError(t, err)
		switch message.Kind {
		case pgoutput.Insert, pgoutput.Update, pgoutput.Delete:
			rowCount++
		case pgoutput.Commit:
			position, lags = message.Position, append(lags, time.Duration(types.NewTimestamp(time.Now()).Int()-message.Microseconds)*time.Microsecond)
		case pgoutput.Keepalive:
			position = message.Position
			conn.Frontend().Send(&pgproto3.CopyData{Data: pgoutput.EncodeStatusUpdate(position, 0, false)})
			require.NoError(t, conn.Frontend().Flush())
		}
	}
	slices.Sort(lags)
	return rowCount, lags
}

// TestMeasureStream prints the sale's worst p99 at 3,000 requests/s without a stream, with one and with a stalled one, the stream's
// lag, and the rate at which a consumer catches up. It asserts nothing about time.
func TestMeasureStream(t *testing.T) {
	if *measureCount == 0 {
		t.Skip("pass -measure-count")
	}
	const duration = 30 * time.Second
	for range *measureCount {
		c := StartCluster(t, "--min-nodes", "4", "--max-nodes", "4", "--node-cores", "1")
		spate := database{t, c.DSN}
		createSlot := func(name string) {
			spate.query("SELECT pg_create_logical_replication_slot('" + name + "', 'pgoutput')")
		}
		catchUp := func(slot string) {
			end, err := pgcatalog.ParseLSN(spate.readPosition())
			require.NoError(t, err)
			conn, start := openStream(t, c, slot), time.Now()
			rowCount, _ := readStream(t, conn, func(position uint64) bool { return position >= uint64(end) })
			fmt.Printf("%s: %d rows in %.1f s, %.0f rows/s\n", slot, rowCount, time.Since(start).Seconds(), float64(rowCount)/time.Since(start).Seconds())
			require.NoError(t, conn.Close(t.Context()))
		}
		spate.query("CREATE PUBLICATION sale FOR ALL TABLES")
		createSlot("load")
		s := loadSale(t, c, "--rate 3000 --partitions 32 --occupancy 0.12 --duration "+duration.String())
		catchUp("load")
		createSlot("backlog")
		for index, name := range []string{"none", "stream", "stalled", "stream", "none"} {
			var lags []time.Duration
			var conn *pgconn.PgConn
			if slot := fmt.Sprint(name, index); name != "none" {
				createSlot(slot)
				conn = openStream(t, c, slot)
			}
			if name == "stream" { // It first replays the logs since the last base.
				start := uint64(time.Now().UnixNano())
				readStream(t, conn, func(position uint64) bool { return position > start })
			}
			result, _ := s.run(func() {
				if end := time.Now().Add(duration); name == "stream" {
					_, lags = readStream(t, conn, func(uint64) bool { return time.Now().After(end) })
				}
			})
			fmt.Printf("%s: worst window's p99 %s ms", name, result.WorstClass.WorstWindowP99)
			if len(lags) > 0 {
				fmt.Printf("; lag of %d transactions p50 %v, p99 %v, max %v", len(lags), lags[len(lags)/2], lags[len(lags)*99/100], lags[len(lags)-1])
			}
			if fmt.Println(); conn != nil {
				_ = conn.Conn().Close()
			}
		}
		catchUp("backlog")
		c.Stop()
	}
}
