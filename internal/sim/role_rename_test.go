package sim

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

func TestSetRoleSurvivesRename(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const readUser = "SELECT current_user, current_setting('role')"
		administrator := s.openSession("CREATE ROLE clerk; CREATE ROLE manager; GRANT SELECT ON counters TO manager")
		session := s.openSession("SET ROLE clerk", readUser)
		administrator.requireRows("ALTER ROLE clerk RENAME TO cashier")
		require.Equal(t, "[cashier clerk]", session.requireRows(readUser))
		administrator.requireRows("ALTER ROLE manager RENAME TO clerk")
		s.openSession("SET ROLE clerk", "TABLE counters")
		session.requireSQLState("42501", "TABLE counters")
		session.requireRows("BEGIN; SET LOCAL ROLE clerk; TABLE counters; COMMIT; RESET ALL")
		require.Equal(t, "[cashier clerk]", session.requireRows(readUser))
		require.Equal(t, "[clerk]", session.requireRows("SHOW role"))
		administrator.requireRows("DROP ROLE cashier")
		session.requireSQLState("22023", "TABLE counters")
		session.requireRows("RESET ROLE")
		session.requireRows("TABLE counters")
	})
}

func TestRoleOfStartupParameterSurvivesRename(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		administrator := s.openSession("CREATE ROLE clerk")
		config, err := pgconn.ParseConfig(connectionString + " role=clerk")
		require.NoError(t, err)
		administrator.process.configureDialing(config, administrator.proxy)
		session, err := pgconn.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		defer session.Close(t.Context())
		require.NoError(t, session.Exec(t.Context(), "SELECT current_user").Close())
		administrator.requireRows("ALTER ROLE clerk RENAME TO cashier; CREATE ROLE clerk")
		for _, prefix := range []string{"", "SET ROLE clerk; RESET ROLE;", "SET ROLE NONE; RESET SESSION AUTHORIZATION;",
			"SET ROLE clerk; SELECT set_config('role', NULL, false)"} {
			require.NoError(t, session.Exec(t.Context(), prefix).Close())
			results, err := session.Exec(t.Context(), "SELECT current_user || ' ' || current_setting('role'); SHOW role").ReadAll()
			require.NoError(t, err)
			require.Equal(t, "cashier clerk", string(results[0].Rows[0][0]), prefix)
			require.Equal(t, "clerk", string(results[1].Rows[0][0]), prefix)
		}
	})
}
