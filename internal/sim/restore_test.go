package sim

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"spate/internal/history/backup"
	"spate/internal/objstore/memstore"
	"spate/internal/objstore/objstoretest"
)

// backUpScript returns a backup that is taken while the session that ran script is connected.
func backUpScript(t *testing.T, script string) (objects map[string][]byte) {
	Run(t, Options{Seed: 1, NodeCount: 1}, func(t *testing.T, c *Cluster) {
		startSQLClient(t, c).mustRunScript(script)
		store := memstore.New(StoreOptions)
		_, err := newBackupClient(c, store).Create(t.Context())
		require.NoError(t, err)
		objects = objstoretest.ReadObjects(t, store)
	})
	return objects
}

func TestRestoreOmitsSessionState(t *testing.T) {
	objects := backUpScript(t, `SELECT pg_advisory_lock(42); CREATE TABLE seats AS SELECT 7 AS id; CREATE ROLE clerk;
		SET ROLE clerk; CREATE TEMPORARY TABLE cart AS SELECT 1 AS id`)
	runWithBackup(t, objects, func(t *testing.T, c *Cluster, restorer *backup.Client) {
		_, err := restorer.Restore(t.Context())
		require.NoError(t, err)
		client := startSQLClient(t, c)
		require.Equal(t, "t|seats\n", queryText(client, "SELECT pg_try_advisory_lock(42), relname FROM pg_class WHERE relname IN ('seats', 'cart')"))
		client.mustRunScript("DROP ROLE clerk")
	})
}

func TestRestoreKeepsExistingRoles(t *testing.T) {
	objects := backUpScript(t, "CREATE ROLE administrator SUPERUSER; CREATE ROLE readers CREATEDB; CREATE TABLE seats AS SELECT 7 AS id")
	runWithBackup(t, objects, func(t *testing.T, c *Cluster, restorer *backup.Client) {
		client := startSQLClient(t, c)
		client.mustRunScript(`CREATE USER monitoring PASSWORD 'secret'; CREATE ROLE dropped; DROP ROLE dropped; CREATE ROLE readers;
			GRANT readers TO monitoring; GRANT CREATE ON SCHEMA public TO monitoring`)
		config, err := pgconn.ParseConfig(connectionString + " user=monitoring password=secret dbname=" + proxyUser)
		require.NoError(t, err)
		client.process.configureDialing(config, client.proxy)
		session, err := pgconn.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		time.Sleep(time.Second)
		_, err = restorer.Restore(t.Context())
		require.ErrorContains(t, err, `role "monitoring" has a session`, "its OID is that of administrator")
		require.NoError(t, session.Close(t.Context()))
		time.Sleep(time.Second)

		changeSchema := sync.OnceFunc(func() { client.mustRunScript("CREATE ROLE late; CREATE TABLE early (id int)") })
		restorer.ReportProgress = func(backup.Progress) { changeSchema() }
		_, err = restorer.Restore(t.Context())
		require.ErrorContains(t, err, `it has the table "early"`)
		client.mustRunScript("DROP TABLE early")
		_, err = restorer.Restore(t.Context())
		require.NoError(t, err)
		require.Equal(t, "administrator|t|f\nlate|f|f\nmonitoring|f|f\nreaders|f|t\n",
			queryText(client, "SELECT rolname, rolsuper, rolcreatedb FROM pg_roles WHERE oid >= 16384 ORDER BY 1"))
		require.Equal(t, "7|t|t\n", queryText(client, `CREATE TABLE copied AS TABLE seats;
			SELECT id, pg_has_role('monitoring', 'readers', 'MEMBER'), has_schema_privilege('monitoring', 'public', 'CREATE') FROM copied`))
		_, err = restorer.Restore(t.Context())
		require.ErrorContains(t, err, "is complete")
	})
}

func TestRestoreRefusesSessionWithSetRole(t *testing.T) {
	objects := backUpScript(t, "CREATE ROLE administrator SUPERUSER")
	for name, scripts := range map[string][]string{
		"session":               {"SET ROLE guest"},
		"set_config":            {"SELECT set_config('role', 'guest', false)"},
		"local":                 {"BEGIN READ ONLY; SET LOCAL ROLE guest"},
		"restored by rollback":  {"SET ROLE guest", "BEGIN; RESET ROLE"},
		"restored by commit":    {"SET ROLE guest", "BEGIN; SET LOCAL SESSION AUTHORIZATION DEFAULT"},
		"restored by savepoint": {"BEGIN READ ONLY; SET LOCAL ROLE guest; SAVEPOINT s; RESET ROLE"},
		"OID above the backup":  {"SET ROLE visitor"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithBackup(t, objects, func(t *testing.T, c *Cluster, restorer *backup.Client) {
				client := startSQLClient(t, c)
				client.mustRunScript("CREATE ROLE guest; CREATE ROLE visitor")
				for _, script := range scripts {
					client.mustRunScript(script)
				}
				time.Sleep(time.Second)
				_, err := restorer.Restore(t.Context())
				require.ErrorContains(t, err, `has set the parameter "role"`)

				client.mustRunScript("ROLLBACK; RESET ROLE")
				_, err = restorer.Restore(t.Context())
				require.NoError(t, err)
			})
		})
	}
}

func parseSessionConfig(t *testing.T, client *sqlClient, parameters string) *pgconn.Config {
	config, err := pgconn.ParseConfig(connectionString + " dbname=" + proxyUser + " " + parameters)
	require.NoError(t, err)
	client.process.configureDialing(config, client.proxy)
	return config
}

func TestRestoreRefusesRoleFromLogin(t *testing.T) {
	objects := backUpScript(t, "CREATE ROLE administrator SUPERUSER")
	for parameters, expected := range map[string]string{
		"user=guest password=secret": `role "guest" has a session`,
		"role=guest":                 `has set the parameter "role"`,
	} {
		t.Run(parameters, func(t *testing.T) {
			runWithBackup(t, objects, func(t *testing.T, c *Cluster, restorer *backup.Client) {
				client := startSQLClient(t, c)
				client.mustRunScript("CREATE ROLE operator SUPERUSER; CREATE USER guest PASSWORD 'secret'")
				session, err := pgconn.ConnectConfig(t.Context(), parseSessionConfig(t, client, parameters))
				require.NoError(t, err)
				defer session.Close(t.Context())
				require.NoError(t, session.Exec(t.Context(), "SET ROLE NONE").Close())
				time.Sleep(time.Second)
				_, err = restorer.Restore(t.Context())
				require.ErrorContains(t, err, expected)
			})
		})
	}
}

// passwordHookConn calls beforePassword before it sends each message of the password exchange.
type passwordHookConn struct {
	net.Conn
	beforePassword func()
}

func (c passwordHookConn) Write(data []byte) (int, error) {
	if data[0] == 'p' {
		c.beforePassword()
	}
	return c.Conn.Write(data)
}

func TestRestoreFailsLoginInProgress(t *testing.T) {
	runWithBackup(t, backUpScript(t, "CREATE ROLE administrator SUPERUSER"), func(t *testing.T, c *Cluster, restorer *backup.Client) {
		client := startSQLClient(t, c)
		client.mustRunScript("CREATE USER guest PASSWORD 'secret'")
		config := parseSessionConfig(t, client, "user=guest password=secret")
		dial := config.DialFunc
		config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			return passwordHookConn{conn, sync.OnceFunc(func() {
				_, err := restorer.Restore(t.Context())
				require.NoError(t, err)
			})}, err
		}
		_, err := pgconn.ConnectConfig(t.Context(), config)
		require.ErrorContains(t, err, `role "guest" was dropped or replaced`)
	})
}

// After the password exchange, a login looks up its start-up parameter "role" on any node.
func TestRestoreFailsLoginInRoleLookup(t *testing.T) {
	runWithBackup(t, backUpScript(t, "CREATE ROLE administrator SUPERUSER"), func(t *testing.T, c *Cluster, restorer *backup.Client) {
		const loginCount = 32
		client := startSQLClient(t, c)
		client.mustRunScript("CREATE USER guest PASSWORD 'secret'")
		config := parseSessionConfig(t, client, "user=guest password=secret role=guest")
		dial, linkCut, loginErrors := config.DialFunc, make(chan struct{}), make(chan error, loginCount)
		config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			return passwordHookConn{conn, func() { <-linkCut }}, err
		}
		for range loginCount {
			go func() {
				session, err := pgconn.ConnectConfig(t.Context(), config)
				if err == nil {
					err = session.Close(t.Context())
				}
				loginErrors <- err
			}()
		}
		time.Sleep(time.Second)
		client.proxy.SetCut(c.ListNodes()[1].Process, true)
		close(linkCut)
		time.Sleep(200 * time.Millisecond)
		completedCount := len(loginErrors)
		require.Less(t, completedCount, loginCount)
		for range completedCount {
			require.NoError(t, <-loginErrors)
		}
		_, err := restorer.Restore(t.Context())
		require.NoError(t, err)
		client.proxy.SetCut(c.ListNodes()[1].Process, false)
		for range loginCount - completedCount {
			require.ErrorContains(t, <-loginErrors, `role "guest" was dropped or replaced`)
		}
	})
}

// A session that begins between the check of the sessions and the commit of the first step holds a former OID.
func TestRestoreDoesNotReuseFormerRoleOID(t *testing.T) {
	runWithBackup(t, backUpScript(t, "CREATE ROLE clerk"), func(t *testing.T, c *Cluster, restorer *backup.Client) {
		client := startSQLClient(t, c)
		client.mustRunScript("CREATE ROLE operator SUPERUSER; CREATE ROLE guest")
		formerOID := queryText(client, "SELECT 'guest'::regrole::oid")
		_, err := restorer.Restore(t.Context())
		require.NoError(t, err)
		require.Empty(t, queryText(client, "SELECT rolname FROM pg_roles WHERE oid = "+formerOID))
	})
}

func TestRestoreKeepsExistingSchemas(t *testing.T) {
	objects := backUpScript(t, "CREATE TABLE seats AS SELECT 7 AS id; CREATE SCHEMA sales; CREATE TABLE sales.orders AS SELECT 8 AS id")
	runWithBackup(t, objects, func(t *testing.T, c *Cluster, restorer *backup.Client) {
		client := startSQLClient(t, c)
		client.mustRunScript(`CREATE ROLE agent; CREATE SCHEMA monitoring AUTHORIZATION agent; CREATE SCHEMA sales AUTHORIZATION agent;
			ALTER DEFAULT PRIVILEGES IN SCHEMA monitoring GRANT SELECT ON TABLES TO agent; DROP SCHEMA public; CREATE SCHEMA public`)
		_, err := restorer.Restore(t.Context())
		require.NoError(t, err)
		require.Equal(t, "monitoring|t\npublic|f\nsales|f\n", queryText(client,
			"SELECT nspname, nspowner = 'agent'::regrole FROM pg_namespace WHERE nspname !~ '^(pg|information)_' ORDER BY 1"))
		client.mustRunScript("CREATE TABLE monitoring.samples (id int)")
		require.Equal(t, "7|8|t\n", queryText(client, "SELECT *, has_table_privilege('agent', 'monitoring.samples', 'SELECT') FROM seats, sales.orders"))
	})
}

func TestRestoreUsesPublicSchemaOfBackup(t *testing.T) {
	runWithBackup(t, backUpScript(t, "CREATE TABLE seats AS SELECT 7 AS id; CREATE SCHEMA sales"), func(t *testing.T, c *Cluster, restorer *backup.Client) {
		client := startSQLClient(t, c)
		client.mustRunScript("ALTER SCHEMA public RENAME TO sales")
		_, err := restorer.Restore(t.Context())
		require.ErrorContains(t, err, `schema "public" was renamed to "sales"`)

		client.mustRunScript("DROP SCHEMA sales; CREATE ROLE agent; CREATE SCHEMA public AUTHORIZATION agent")
		_, err = restorer.Restore(t.Context())
		require.NoError(t, err)
		require.Equal(t, "7|f\n", queryText(client, "SELECT id, nspowner = 'agent'::regrole FROM public.seats, pg_namespace WHERE nspname = 'public'"))
	})
}

func TestRestoreRefusesClusterWithFunction(t *testing.T) {
	runWithBackup(t, backUpScript(t, "CREATE TABLE seats (id int)"), func(t *testing.T, c *Cluster, restorer *backup.Client) {
		startSQLClient(t, c).mustRunScript("CREATE FUNCTION get_one() RETURNS int RETURN 1")
		_, err := restorer.Restore(t.Context())
		require.ErrorContains(t, err, `it has the function "get_one"`)
	})
}

func TestRestoreOmitsUnfinishedIndex(t *testing.T) {
	var objects map[string][]byte
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		writer := s.openSession("CREATE TABLE seats AS SELECT 7 AS id", "CREATE INDEX CONCURRENTLY finished ON seats (id)", "BEGIN", "INSERT INTO seats VALUES (8)")
		s.openSession().startScript("CREATE UNIQUE INDEX CONCURRENTLY unfinished ON seats (id)")
		time.Sleep(time.Second)
		require.Equal(t, "[f]", s.openSession("INSERT INTO seats VALUES (9)").requireRows("SELECT indisvalid FROM pg_index WHERE indexrelid = 'unfinished'::regclass"))
		store := memstore.New(StoreOptions)
		_, err := newBackupClient(s.Cluster, store).Create(t.Context())
		require.NoError(t, err)
		objects = objstoretest.ReadObjects(t, store)
		writer.requireRows("COMMIT")
	})
	runWithBackup(t, objects, func(t *testing.T, c *Cluster, restorer *backup.Client) {
		const listIndexes = "SELECT indexrelid::regclass, indisvalid FROM pg_index WHERE indrelid = 'seats'::regclass ORDER BY indexrelid"
		_, err := restorer.Restore(t.Context())
		require.NoError(t, err)
		client := startSQLClient(t, c)
		require.Equal(t, "finished|t\n", queryText(client, listIndexes))

		client.mustRunScript("CREATE UNIQUE INDEX IF NOT EXISTS unfinished ON seats (id)")
		_, err = restorer.Restore(t.Context())
		require.ErrorContains(t, err, "is complete")
		require.Equal(t, "finished|t\nunfinished|t\n", queryText(client, listIndexes))
		require.Equal(t, "7\n9\n", queryText(client, "SELECT id FROM seats WHERE id > 0 ORDER BY 1"))
	})
}

func TestRestoreInvalidatesSetRoleInProgress(t *testing.T) {
	runWithBackup(t, backUpScript(t, "CREATE ROLE administrator SUPERUSER"), func(t *testing.T, c *Cluster, restorer *backup.Client) {
		client := startSQLClient(t, c)
		client.mustRunScript("CREATE ROLE guest")
		session, err := pgconn.ConnectConfig(t.Context(), parseSessionConfig(t, client, ""))
		require.NoError(t, err)
		defer session.Close(t.Context())
		results := session.Exec(t.Context(), "SET ROLE guest; SELECT pg_sleep(5)")
		time.Sleep(time.Second)
		_, err = restorer.Restore(t.Context())
		require.NoError(t, err)
		require.NoError(t, results.Close())
		const createSuperuser = "CREATE ROLE other SUPERUSER"
		require.ErrorContains(t, session.Exec(t.Context(), createSuperuser).Close(), `role "guest" was replaced by a restore`)
		require.NoError(t, session.Exec(t.Context(), "RESET ROLE; SET ROLE guest").Close())
		require.ErrorContains(t, session.Exec(t.Context(), createSuperuser).Close(), "42501")
		require.NoError(t, session.Exec(t.Context(), "SET ROLE administrator; "+createSuperuser).Close())
	})
}
