package proxy_test

import (
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var recordFrom = flag.String("record-from", "", "URL of a scratch PostgreSQL database whose responses replace those in testdata")

// TestTranscripts replays the files in testdata, whose responses were recorded from PostgreSQL 18. A line
// that starts with ">" holds messages of the client, separated by "|", and the next line the response:
//
//	Q sql    P name sql    B portal statement value...    E portal limit    DS, DP, CS, CP name
//	S (Sync)    H (Flush)    d data    c (CopyDone)    f (CopyFail)
//
// The empty name is "-".
func TestTranscripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			script, err := os.ReadFile(path)
			require.NoError(t, err)
			if *recordFrom != "" {
				conn, err := pgconn.Connect(t.Context(), *recordFrom)
				require.NoError(t, err)
				require.NoError(t, conn.Exec(t.Context(), "DROP SCHEMA public CASCADE; CREATE SCHEMA public").Close())
				require.NoError(t, os.WriteFile(path, []byte(runScript(t, conn, string(script), 150*time.Millisecond)), 0o644))
				return
			}
			runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
				assert.Equal(t, string(script), runScript(t, p.connect(t).PgConn(), string(script), time.Second))
			})
		})
	}
}

// runScript returns script with the server's responses. A response ends when the server is unresponsive for timeout.
func runScript(t *testing.T, conn *pgconn.PgConn, script string, timeout time.Duration) string {
	hijacked, err := conn.Hijack()
	require.NoError(t, err)
	defer hijacked.Conn.Close()
	frontend := pgproto3.NewFrontend(hijacked.Conn, hijacked.Conn)
	var transcript strings.Builder
	for line := range strings.Lines(script) {
		if !strings.HasPrefix(line, "<") {
			transcript.WriteString(line)
		}
		if messages := parseRequest(t, line); messages != nil {
			for _, message := range messages {
				frontend.Send(message)
			}
			require.NoError(t, frontend.Flush())
			fmt.Fprintf(&transcript, "<%s\n", readResponse(hijacked.Conn, frontend, timeout))
		}
	}
	return transcript.String()
}

// parseRequest returns nil unless line holds messages of the client.
func parseRequest(t testing.TB, line string) (messages []pgproto3.FrontendMessage) {
	if texts, isRequest := strings.CutPrefix(strings.TrimSpace(line), "> "); isRequest {
		for text := range strings.SplitSeq(texts, " | ") {
			messages = append(messages, parseMessage(t, text))
		}
	}
	return messages
}

func parseMessage(t testing.TB, text string) pgproto3.FrontendMessage {
	takeWord := func() (word string) {
		word, text, _ = strings.Cut(text, " ")
		return strings.TrimPrefix(word, "-")
	}
	switch kind := takeWord(); kind {
	case "Q":
		return &pgproto3.Query{String: text}
	case "P":
		name := takeWord()
		return &pgproto3.Parse{Name: name, Query: text}
	case "B":
		bind := &pgproto3.Bind{DestinationPortal: takeWord(), PreparedStatement: takeWord()}
		for value := range strings.FieldsSeq(text) {
			if value == "binary" {
				bind.ResultFormatCodes = []int16{1}
			} else {
				bind.Parameters = append(bind.Parameters, []byte(value))
			}
		}
		return bind
	case "E":
		name := takeWord()
		limit, _ := strconv.Atoi(text) // no limit if absent
		return &pgproto3.Execute{Portal: name, MaxRows: uint32(limit)}
	case "DS", "DP":
		return &pgproto3.Describe{ObjectType: kind[1], Name: takeWord()}
	case "CS", "CP":
		return &pgproto3.Close{ObjectType: kind[1], Name: takeWord()}
	case "S":
		return &pgproto3.Sync{}
	case "H":
		return &pgproto3.Flush{}
	case "d":
		return &pgproto3.CopyData{Data: []byte(text + "\n")}
	case "c":
		return &pgproto3.CopyDone{}
	case "f":
		return &pgproto3.CopyFail{Message: "stopped"}
	default:
		require.FailNow(t, "unknown message", kind)
		return nil
	}
}

// readResponse shortens a long series of rows to its count and its last row.
func readResponse(conn net.Conn, frontend *pgproto3.Frontend, timeout time.Duration) (response string) {
	var rows []string
	for {
		_ = conn.SetReadDeadline(time.Now().Add(timeout))
		message, err := frontend.Receive()
		switch message.(type) {
		case *pgproto3.DataRow, *pgproto3.CopyData:
			rows = append(rows, " "+formatMessage(message))
			continue
		}
		if len(rows) > 5 {
			rows = []string{fmt.Sprintf(" (%d rows to)", len(rows)), rows[len(rows)-1]}
		}
		response, rows = response+strings.Join(rows, ""), nil
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return response
		} else if err != nil {
			return response + " closed"
		}
		response += " " + formatMessage(message)
	}
}

func formatMessage(message pgproto3.BackendMessage) string {
	switch message := message.(type) {
	case *pgproto3.RowDescription:
		var columns []string
		for _, field := range message.Fields {
			columns = append(columns, fmt.Sprintf("%s:%d:%d", field.Name, field.DataTypeOID, field.Format))
		}
		return fmt.Sprintf("Columns%v", columns)
	case *pgproto3.ParameterDescription:
		return fmt.Sprintf("Parameters%v", message.ParameterOIDs)
	case *pgproto3.DataRow:
		return fmt.Sprintf("%.40q", message.Values)
	case *pgproto3.CopyData:
		return fmt.Sprintf("%.40q", message.Data)
	case *pgproto3.CommandComplete:
		return fmt.Sprintf("Done[%s]", message.CommandTag)
	case *pgproto3.ErrorResponse:
		if message.Code == "42703" {
			return fmt.Sprintf("%s[%s at %d]", message.Severity, message.Code, message.Position)
		}
		return fmt.Sprintf("%s[%s]", message.Severity, message.Code)
	case *pgproto3.NoticeResponse:
		return fmt.Sprintf("%s[%s]", message.Severity, message.Code)
	case *pgproto3.ParameterStatus:
		return fmt.Sprintf("Status[%s=%s]", message.Name, message.Value)
	case *pgproto3.ReadyForQuery:
		return fmt.Sprintf("Ready[%c]", message.TxStatus)
	}
	return strings.TrimPrefix(fmt.Sprintf("%T", message), "*pgproto3.")
}
