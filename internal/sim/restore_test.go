package sim

import (
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"spate/internal/compute/backup"
	"spate/internal/objstore/memstore"
)

// backUpScript returns a backup that is taken while the session that ran script is connected.
func backUpScript(t *testing.T, script string) (objects map[string][]byte) {
	Run(t, Options{Seed: 1, NodeCount: 1}, func(t *testing.T, c *Cluster) {
		startSQLClient(t, c).mustRunScript(script)
		store := memstore.New(StoreOptions)
		_, err := newBackupClient(c, store).Create(t.Context())
		require.NoError(t, err)
		objects = readObjects(t, store)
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

// This test passes while its bug shows. See journal/bug-restore-refused-after-create-role.md.
func TestKnownBugRestoreRefusesClusterWithFunction(t *testing.T) {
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
		objects = readObjects(t, store)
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
