package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

// sendExecution queues statement in the portal portalName. A rowLimit of 0 requests all rows.
func (s sqlSession) sendExecution(portalName, statement string, rowLimit uint32) {
	s.conn.Frontend().Send(&pgproto3.Parse{Query: statement})
	s.conn.Frontend().Send(&pgproto3.Bind{DestinationPortal: portalName})
	s.conn.Frontend().Send(&pgproto3.Execute{Portal: portalName, MaxRows: rowLimit})
}

// syncPipeline sends Sync, and returns the number of rows and the SQLSTATE that precede ReadyForQuery.
func (s sqlSession) syncPipeline() (rowCount int, sqlState string) {
	s.conn.Frontend().Send(&pgproto3.Sync{})
	require.NoError(s.t, s.conn.Frontend().Flush())
	for {
		message, err := s.conn.ReceiveMessage(s.proxy.Context())
		require.NoError(s.t, err)
		switch message := message.(type) {
		case *pgproto3.DataRow:
			rowCount++
		case *pgproto3.ErrorResponse:
			sqlState = message.Code
		case *pgproto3.ReadyForQuery:
			return rowCount, sqlState
		}
	}
}

// The proxy buffers the partial result of a suspended portal, so no flush prevents its replay of the pipeline.
func TestSignalAfterSuspendedPortalIsNotRepeated(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session := s.openSession()
		session.sendExecution("", "SELECT total FROM counters WHERE id = 0", 0)
		session.sendExecution("", "SET LOCAL lock_timeout = 0", 0)
		session.sendExecution("large", "SELECT repeat('x', 1000) FROM generate_series(1, 400)", 1)
		session.sendExecution("", fmt.Sprintf("SELECT pg_cancel_backend(%d)", s.openSession().conn.PID()), 0)
		session.sendExecution("", "SELECT pg_sleep(3)", 0)
		time.AfterFunc(2*time.Second, func() {
			for _, node := range s.nodes {
				node.Process.Kill(false)
			}
		})
		_, sqlState := session.syncPipeline()
		require.Equal(t, "40001", sqlState)
	})
}

func TestSignalInSuspendedPortalKeepsAllRows(t *testing.T) {
	for name, format := range map[string]string{
		"query": "SELECT repeat('x', 1000), CASE WHEN id = 400 THEN pg_cancel_backend(%d) END FROM generate_series(1, 800) id",
		"write": "INSERT INTO counters SELECT generate_series(11, 810) RETURNING repeat('x', 1000), CASE WHEN id = 400 THEN pg_cancel_backend(%d) END",
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				session := s.openSession("BEGIN")
				session.sendExecution("large", fmt.Sprintf(format, s.openSession().conn.PID()), 1)
				for _, expectedCount := range []int{1, 799} {
					rowCount, sqlState := session.syncPipeline()
					require.Empty(t, sqlState)
					require.Equal(t, expectedCount, rowCount)
					session.conn.Frontend().Send(&pgproto3.Execute{Portal: "large"})
				}
			})
		})
	}
}

// A continuation replaces the input of COPY, so the node must not wait for one while it has unread input.
func TestSignalDuringCopyKeepsAllInput(t *testing.T) {
	const rowCount = 2000
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		loader := s.openSession("CREATE TABLE notes (body text)",
			fmt.Sprintf("CREATE FUNCTION send_signal() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_cancel_backend(%d); RETURN NEW; END$$", s.openSession().conn.PID()),
			"CREATE TRIGGER send_signal BEFORE INSERT ON notes FOR EACH ROW WHEN (NEW.body = 'signal') EXECUTE FUNCTION send_signal()")
		loader.sendExecution("", "COPY notes FROM STDIN", 0)
		frontend := loader.conn.Frontend()
		frontend.Send(&pgproto3.CopyData{Data: []byte("signal\n")})
		for range rowCount - 1 {
			frontend.Send(&pgproto3.CopyData{Data: []byte(strings.Repeat("x", 999) + "\n")})
		}
		frontend.Send(&pgproto3.CopyDone{})
		_, sqlState := loader.syncPipeline()
		require.Empty(t, sqlState)
		require.Equal(t, fmt.Sprintf("[%d]", rowCount), loader.requireRows("SELECT count(*) FROM notes"))
	})
}

// Row 2 precedes the first partial reply, and row 400 follows it.
func TestSignalInCursorKeepsStatementTimeout(t *testing.T) {
	for _, rowIndex := range []int{2, 400} {
		t.Run(fmt.Sprint(rowIndex), func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				session := s.openSession(
					fmt.Sprintf("CREATE FUNCTION signal_and_sleep() RETURNS int STABLE LANGUAGE plpgsql AS $$BEGIN PERFORM pg_cancel_backend(%d); PERFORM pg_sleep(8); RETURN 1; END$$", s.openSession().conn.PID()),
					"SET statement_timeout = '1s'", "BEGIN")
				startedAt := time.Now()
				session.requireSQLState("57014", fmt.Sprintf(
					"DECLARE large CURSOR FOR SELECT repeat('x', 1000), CASE WHEN id = %d THEN signal_and_sleep() END FROM generate_series(1, 800) id; FETCH ALL large", rowIndex))
				require.Less(t, time.Since(startedAt), 2*time.Second)
				require.Equal(t, "[3]", session.requireRows("ROLLBACK; SELECT count(*) FROM counters"))
			})
		})
	}
}

// The portal of a STABLE function has SideEffects_NONE, so the node queues the continuation again after the signal.
func TestSignalInStableFunctionKeepsAllRowsOfPortal(t *testing.T) {
	for _, rowIndex := range []int{2, 400, 800} {
		t.Run(fmt.Sprint(rowIndex), func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				session := s.openSession(
					fmt.Sprintf("CREATE FUNCTION send_signal() RETURNS bool STABLE LANGUAGE plpgsql AS $$BEGIN RETURN pg_cancel_backend(%d); END$$", s.openSession().conn.PID()), "BEGIN")
				session.sendExecution("large", fmt.Sprintf("SELECT repeat('x', 1000), CASE WHEN id = %d THEN send_signal() END FROM generate_series(1, 800) id", rowIndex), 1)
				session.conn.Frontend().Send(&pgproto3.Execute{Portal: "large"})
				rowCount, sqlState := session.syncPipeline()
				require.Empty(t, sqlState)
				require.Equal(t, 800, rowCount)
				session.requireRows("COMMIT")
			})
		})
	}
}
