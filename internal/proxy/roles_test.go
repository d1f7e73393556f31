package proxy_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/base/scramverifier"
	"spate/internal/kv"
)

func (p *testProxy) logIn(t *testing.T, user, password string) (*pgx.Conn, error) {
	config := p.newConfig(t, "")
	config.User, config.Password = user, password
	return pgx.ConnectConfig(t.Context(), config)
}

// createUser returns a connection of a new role whose password is its name.
func (p *testProxy) createUser(t *testing.T, name string) *pgx.Conn {
	execute(t, p.connect(t), "CREATE USER "+name+" PASSWORD '"+name+"'")
	conn, err := p.logIn(t, name, name)
	require.NoError(t, err)
	return conn
}

func queryText(t *testing.T, conn *pgx.Conn, sql string) (result string) {
	t.Helper()
	require.NoError(t, conn.QueryRow(t.Context(), sql).Scan(&result), sql)
	return result
}

func requireFailure(t *testing.T, expectedCode string, conn *pgx.Conn, sql string, arguments ...any) {
	t.Helper()
	_, err := conn.Exec(t.Context(), sql, arguments...)
	requireCode(t, expectedCode, err)
}

func TestLoginFollowsRoleChanges(t *testing.T) {
	stored, err := scramverifier.New("hashed")
	require.NoError(t, err)
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		administrator := p.connect(t)
		for _, test := range []struct{ change, password, expectedCode string }{
			{"SELECT", "first", "28P01"},
			{"CREATE USER app", "first", "28P01"},
			{"ALTER ROLE app PASSWORD 'first'", "first", ""},
			{"SELECT", testPassword, "28P01"},
			{"ALTER ROLE app PASSWORD E'tab\\tand bell\\007'", "first", "28P01"},
			{"SELECT", "tab\tand bell\a", ""},
			{"ALTER ROLE app PASSWORD '" + stored + "'", "hashed", ""},
			{"SELECT", stored, "28P01"},
			{"ALTER ROLE app VALID UNTIL '1990-01-01'", "hashed", "28P01"},
			{"ALTER ROLE app VALID UNTIL 'infinity' NOLOGIN", "hashed", "28000"},
			{"ALTER ROLE app LOGIN; REVOKE CONNECT ON DATABASE spate FROM PUBLIC", "hashed", "42501"},
			{"GRANT CONNECT ON DATABASE spate TO app", "hashed", ""},
			{"ALTER ROLE app PASSWORD NULL", "hashed", "28P01"},
			{"ALTER ROLE app PASSWORD 'last'; DROP OWNED BY app; DROP ROLE app", "last", "28P01"},
		} {
			execute(t, administrator, test.change)
			if _, err := p.logIn(t, "app", test.password); test.expectedCode == "" {
				require.NoError(t, err, test.change)
			} else {
				requireCode(t, test.expectedCode, err)
			}
		}
	})
}

func TestOnlyVerifiersAreStored(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, "CREATE USER app PASSWORD 'top secret'")
		_, err := conn.Exec(t.Context(), "ALTER ROLE app PASSWORD 'top secret' CONNECTION LIMIT 1")
		requireCode(t, "0A000", err)
		assert.NotContains(t, err.Error(), "secret")
		txn, err := p.cluster.PickNode().Engine.Begin(t.Context(), kv.Options{})
		require.NoError(t, err)
		defer txn.Rollback()
		stored := bytes.Join(slices.Collect(maps.Values(txn.GetCatalog().Objects)), nil)
		assert.Contains(t, string(stored), scramverifier.Mechanism)
		assert.NotContains(t, string(stored), "secret")
	})
}

func TestCachedPlansCheckPrivileges(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		administrator, reader, stranger := p.connect(t), p.createUser(t, "reader"), p.createUser(t, "stranger")
		createSpreadTable(t, p, administrator)
		execute(t, administrator, `CREATE ROLE readers ROLE reader; GRANT SELECT ON counters TO readers;
			CREATE FUNCTION read_total(int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT total FROM counters WHERE id = $1); END $$`)
		// Each statement runs for keys on every node.
		check := func(conn *pgx.Conn, expectedCode string) {
			t.Helper()
			for id := 0; id < 100; id += 20 {
				for sql, arguments := range map[string][]any{
					"SELECT total FROM counters WHERE id = $1": {id}, "SELECT read_total($1)": {id}, fmt.Sprint("SELECT total FROM counters WHERE id = ", id): nil,
				} {
					if expectedCode == "" {
						execute(t, conn, sql, arguments...)
					} else {
						requireFailure(t, expectedCode, conn, sql, arguments...)
					}
				}
			}
		}
		check(administrator, "")
		check(reader, "")
		check(stranger, "42501")
		execute(t, administrator, "SET ROLE stranger")
		check(administrator, "42501")
		execute(t, administrator, "RESET ALL")
		check(administrator, "42501")
		execute(t, administrator, "RESET ROLE; REVOKE readers FROM reader")
		check(reader, "42501")
		execute(t, administrator, "GRANT SELECT ON counters TO PUBLIC")
		check(stranger, "")
		execute(t, administrator, "DROP ROLE stranger; CREATE USER stranger SUPERUSER")
		check(stranger, "42704")
	})
}

func TestRevokeAbortsOpenTransaction(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		administrator, writer := p.connect(t), p.createUser(t, "writer")
		execute(t, administrator, "CREATE TABLE notes (id int); CREATE ROLE writers ROLE writer; GRANT INSERT ON notes TO writers")
		execute(t, writer, "BEGIN; INSERT INTO notes VALUES (1)")
		execute(t, administrator, "REVOKE writers FROM writer")
		requireFailure(t, "40001", writer, "COMMIT")
	})
}

func TestViolationHidesUnreadableRow(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		administrator, writer := p.connect(t), p.createUser(t, "writer")
		execute(t, administrator, "CREATE TABLE notes (id int NOT NULL, body text); INSERT INTO notes VALUES (1, 'secret'); GRANT UPDATE ON notes TO writer")
		for conn, expected := range map[*pgx.Conn]string{administrator: "Failing row contains (null, secret).", writer: ""} {
			for _, sql := range []string{
				"UPDATE notes SET id = NULL",
				`DO $$ DECLARE d text; BEGIN UPDATE notes SET id = NULL; EXCEPTION WHEN others THEN
					GET STACKED DIAGNOSTICS d = PG_EXCEPTION_DETAIL; RAISE 'failed' USING DETAIL = d; END $$`,
			} {
				_, err := conn.Exec(t.Context(), sql)
				var report *pgconn.PgError
				require.ErrorAs(t, err, &report)
				assert.Equal(t, expected, report.Detail)
			}
		}
	})
}

func TestSetRoleNeedsMembership(t *testing.T) {
	runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
		const identity = "SELECT session_user || ' ' || current_user || ' ' || current_setting('statement_timeout')"
		administrator, conn := p.connect(t), p.createUser(t, "app")
		assert.Equal(t, "off", conn.PgConn().ParameterStatus("is_superuser"))
		for sql, expectedCode := range map[string]string{
			"SET ROLE spate": "42501", "SELECT set_config('role', 'spate', false)": "42501", "SET SESSION AUTHORIZATION spate": "0A000",
			"SET spate.user_id = 10": "55P02", "SET is_superuser = on": "55P02", "ALTER ROLE app SET spate.user_id = 10": "55P02",
			"ALTER ROLE app SET statement_timeout = 'soon'": "22023",
		} {
			requireFailure(t, expectedCode, conn, sql)
		}
		config := p.newConfig(t, "user=app password=app role=spate")
		impostor, err := pgx.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		requireFailure(t, "42501", impostor, "SELECT 1")

		execute(t, administrator, "CREATE ROLE staff ROLE app; ALTER ROLE app SET statement_timeout = '5s'")
		conn, err = p.logIn(t, "app", "app")
		require.NoError(t, err)
		execute(t, conn, "BEGIN; SET LOCAL ROLE staff")
		assert.Equal(t, "app staff 5s", queryText(t, conn, identity))
		execute(t, conn, "COMMIT")
		assert.Equal(t, "app app 5s", queryText(t, conn, identity))
		execute(t, conn, "SET ROLE staff")
		execute(t, administrator, "REVOKE staff FROM app")
		requireFailure(t, "42501", conn, identity)
		execute(t, conn, "SET ROLE NONE")
		assert.Equal(t, "app app 5s", queryText(t, conn, identity))
	})
}

func TestUnsupportedAccessControlIsRefused(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, "CREATE TABLE notes (id int); CREATE ROLE app; CREATE TYPE size AS ENUM ()")
		for _, sql := range []string{
			"GRANT SELECT (id) ON notes TO app", "GRANT SELECT ON notes TO app WITH GRANT OPTION", "GRANT USAGE ON TYPE size TO app",
			"GRANT pg_read_all_data TO app", "CREATE POLICY own ON notes USING (true)",
			"ALTER ROLE app BYPASSRLS", "ALTER ROLE app PASSWORD 'md50123456789abcdef0123456789abcdef'", "ALTER ROLE spate PASSWORD 'x'",
			"CREATE VIEW own WITH (security_invoker) AS TABLE notes", "SELECT * FROM pg_authid", "SELECT * FROM pg_shadow",
			"REVOKE SELECT ON pg_class FROM PUBLIC", "REVOKE USAGE ON SCHEMA pg_catalog FROM PUBLIC", "REVOKE EXECUTE ON FUNCTION pg_sleep FROM PUBLIC",
			"REVOKE SELECT ON ALL TABLES IN SCHEMA pg_catalog FROM PUBLIC",
		} {
			requireFailure(t, "0A000", conn, sql)
		}
	})
}

func TestResetsOfRole(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		execute(t, p.connect(t), `CREATE ROLE tenant; CREATE FUNCTION reset_role() RETURNS text SECURITY DEFINER LANGUAGE sql
			AS $$ SELECT set_config('session_authorization', 'spate', false) $$`)
		// The roles within the transaction and after it.
		for commands, expected := range map[string][2]string{
			"SET LOCAL ROLE tenant; RESET ALL":                                            {"tenant", "spate"},
			"SET ROLE tenant; RESET ALL":                                                  {"tenant", "tenant"},
			"SET ROLE tenant; SET LOCAL ROLE NONE; RESET ALL":                             {"spate", "tenant"},
			"SET ROLE tenant; RESET SESSION AUTHORIZATION":                                {"spate", "spate"},
			"SET ROLE tenant; SET SESSION AUTHORIZATION DEFAULT":                          {"spate", "spate"},
			"SET ROLE tenant; SET SESSION AUTHORIZATION spate":                            {"spate", "spate"},
			"SET ROLE tenant; SET LOCAL SESSION AUTHORIZATION DEFAULT":                    {"spate", "tenant"},
			"SET ROLE tenant; SELECT set_config('session_authorization', 'spate', false)": {"spate", "spate"},
		} {
			conn := p.connect(t)
			for index, statement := range []string{"BEGIN; " + commands, "COMMIT"} {
				execute(t, conn, statement)
				assert.Equal(t, expected[index], queryText(t, conn, "SELECT current_user"), commands)
			}
		}
		requireFailure(t, "42501", p.connect(t), "SET ROLE tenant; SELECT reset_role()")
	})
}

func TestOpenTransactionLosesRevokedRole(t *testing.T) {
	for _, test := range []struct{ options, revocation string }{
		{"IN ROLE finance", "REVOKE finance FROM clerk"},
		{"IN ROLE finance", "DROP ROLE clerk"},
		{"NOINHERIT IN ROLE team", "REVOKE finance FROM team"},
		{"SUPERUSER", "ALTER ROLE clerk NOSUPERUSER"},
	} {
		runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
			administrator := p.connect(t)
			execute(t, administrator, `CREATE ROLE finance; CREATE ROLE team IN ROLE finance; CREATE TABLE ledger (id int PRIMARY KEY);
				GRANT ALL ON ledger TO finance; CREATE USER clerk PASSWORD 'clerk' `+test.options)
			clerk := p.connectWith(t, "user=clerk password=clerk")
			execute(t, clerk, "SET ROLE finance")
			execute(t, clerk, "BEGIN; SELECT 1")
			execute(t, administrator, test.revocation+"; INSERT INTO ledger VALUES (1)")
			requireFailure(t, "40001", clerk, "DELETE FROM ledger WHERE id = 1; COMMIT")
			assert.EqualValues(t, 1, queryInteger(t, administrator, "SELECT count(*) FROM ledger"))
		})
	}
}

func TestCursorCallsFunctionsAsCurrentRole(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, `CREATE ROLE tenant; CREATE SCHEMA other; GRANT USAGE ON SCHEMA other TO tenant;
			CREATE FUNCTION get_context() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN current_user || ' ' || current_schema; END $$`)
		execute(t, conn, "BEGIN; DECLARE c CURSOR FOR SELECT get_context() FROM generate_series(1, 3); SET ROLE tenant")
		assert.Equal(t, "tenant public", queryText(t, conn, "FETCH c"))
		execute(t, conn, "RESET ROLE; SET search_path = other")
		assert.Equal(t, "spate other", queryText(t, conn, "FETCH c"))
	})
}

func TestOpenTransactionOfDemotedSuperuserReachesNoOtherSession(t *testing.T) {
	for _, query := range []string{
		"SELECT query FROM pg_stat_activity", "SELECT query FROM spate_slow_statements", "SELECT pg_terminate_backend(current_setting('app.pid')::int)",
	} {
		runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
			administrator, clerk := p.connectWith(t, "log_min_duration_statement=0"), p.createUser(t, "clerk")
			execute(t, administrator, "ALTER ROLE clerk SUPERUSER")
			execute(t, clerk, fmt.Sprintf("BEGIN; SET app.pid = %d; SELECT 1", administrator.PgConn().PID()))
			execute(t, administrator, "ALTER ROLE clerk NOSUPERUSER")
			results, err := clerk.PgConn().Exec(t.Context(), query).ReadAll()
			if err != nil {
				requireCode(t, "42501", err)
			} else {
				assert.NotContains(t, fmt.Sprintf("%s", results[0].Rows), "NOSUPERUSER")
			}
			execute(t, administrator, "SELECT 1")
		})
	}
}
