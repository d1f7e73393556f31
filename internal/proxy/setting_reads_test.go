package proxy_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestBufferedCursorIsRefusedOnlyAfterChangeOfSettingThatItRead(t *testing.T) {
	const changeZone = "SET LOCAL timezone = 'Asia/Tokyo'"
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, `SET app.step = 1; CREATE ROLE clerk; CREATE TABLE shows AS SELECT timestamptz '2030-01-01Z' AS starts_at FROM generate_series(1, 3);
			CREATE FUNCTION get_step() RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN current_setting('app.step'); END$$;
			CREATE FUNCTION get_schema() RETURNS name STABLE LANGUAGE sql SET search_path = public AS 'SELECT current_schema'`)
		for _, test := range []struct {
			output, change string
			isRefused      bool
		}{
			{"starts_at::text", changeZone, true},
			{"shows", changeZone, true},
			{"ARRAY[shows]", changeZone, true},
			{"interval '1 day' * length(starts_at::text) || ''", "SET LOCAL intervalstyle = iso_8601", true},
			{"current_setting('app.step')", "SET LOCAL app.step = 2", true},
			{"current_setting('app.absent', true)", "SELECT set_config('app.absent', '', true)", true},
			{"get_step()", "SET LOCAL app.step = 2", true},
			{"current_user", "SET LOCAL ROLE clerk", true},
			{"current_schema", "SET LOCAL search_path = ''", true},
			{"(SELECT count(current_setting('app.n' || n, starts_at IS NOT NULL)) FROM generate_series(1, 100) n)", "SET LOCAL app.n99 = 1", true},
			{"starts_at, starts_at > '2029-01-01', starts_at AT TIME ZONE 'UTC', now()", changeZone, false},
			{"starts_at - interval '1 hour', ROW(1), (SELECT now()::text)", changeZone, false},
			{"get_schema()", "SET LOCAL search_path = ''", false},
			{"get_step()", changeZone + "; SET LOCAL app.other = 1; SET LOCAL app.step = 1", false},
			{"starts_at::text", changeZone + "; SET LOCAL timezone = 'UTC'", false},
		} {
			execute(t, conn, fmt.Sprintf("BEGIN; DECLARE c CURSOR FOR SELECT %s FROM shows; FETCH c; %s", test.output, test.change))
			if test.isRefused {
				requireFailure(t, "0A000", conn, "FETCH c")
			} else {
				_, err := conn.Exec(t.Context(), "FETCH c")
				assert.NoError(t, err, test.output)
			}
			execute(t, conn, "ROLLBACK")
		}

		// What precedes the first row belongs to the first fetch.
		execute(t, conn, "BEGIN; DECLARE c CURSOR FOR SELECT (SELECT get_step()); SET LOCAL app.step = 2")
		requireFailure(t, "0A000", conn, "FETCH c")
		execute(t, conn, "ROLLBACK")

		// The commit evaluates the remaining rows of a cursor WITH HOLD, and a cursor without further rows evaluates none.
		const declare = "CLOSE ALL; BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT get_step() FROM shows; "
		execute(t, conn, declare+"COMMIT; SET app.step = 2; FETCH c")
		execute(t, conn, declare+"FETCH 3 c; SET LOCAL app.step = 3; FETCH c; COMMIT")
		execute(t, conn, declare+"SET LOCAL app.step = 3; COMMIT")
		requireFailure(t, "0A000", conn, "FETCH c")
	})
}
