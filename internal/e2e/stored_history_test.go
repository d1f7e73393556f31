package e2e

import (
	"fmt"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"spate/internal/ops/admin"
	"spate/internal/ops/datadir"
	"spate/internal/protocol/pgoutput"
	"spate/internal/protocol/pgoutput/pgoutputtest"
)

// The archives in testdata/histories hold the built-in store of a killed cluster with its history, a branch, a replication slot
// and a backup. In 0.5.0 the resets of accounts are deltas with assignments, and the earlier one of each pair is applied last.

const (
	// archivedHistoryFlag keeps the archived history from expiring.
	archivedHistoryFlag = "--history=876000h"
	accountSummary      = `
		SELECT string_agg(concat_ws(' ', logins, failures, note, row_count), ', ' ORDER BY logins, failures)
		FROM (SELECT logins, failures, note, count(*) AS row_count FROM accounts GROUP BY 1, 2, 3) counts`
	// accountsAtBackup and accountsAtKill are results of accountSummary.
	accountsAtBackup = "0 7 new 12, 2 0 reset 6"
	accountsAtKill   = "2 0 reset 6, 2 1 reset 12"
)

func queryValue(t *testing.T, c *Cluster, query string) (value string) {
	require.NoError(t, c.Connect().QueryRow(t.Context(), query).Scan(&value))
	return value
}

// TestWriteHistoryArchive takes the build from SPATE_TEST_BINARY.
func TestWriteHistoryArchive(t *testing.T) {
	if *diskArchivePath == "" {
		t.Skip("-write-disks is not set")
	}
	c := StartCluster(t, "--min-nodes=3", "--max-nodes=3", "--controller-flag=--balance=false", archivedHistoryFlag)
	distributed, local := c.Connect(), c.Connect()
	runSQL := func(statement string) {
		_, err := local.Exec(t.Context(), statement)
		require.NoError(t, err, statement)
	}
	runSQL(`CREATE TABLE accounts (id int PRIMARY KEY, logins int NOT NULL, failures int NOT NULL, note text);
		CREATE TABLE sessions (id int PRIMARY KEY); CREATE TABLE facts (name text PRIMARY KEY, value text); CREATE PUBLICATION changes FOR TABLE accounts`)
	runSQL("SELECT pg_create_logical_replication_slot('consumer', 'pgoutput')")
	runSQL("INSERT INTO accounts SELECT generate_series(1, 18), 0, 7, 'new'; SELECT spate_split('accounts', '0'), spate_split('sessions', '0')")
	WaitUntil(t, time.Minute, "three nodes serve", func() bool { return len(c.ListServing(admin.RoleCompute)) == 3 })
	for index, node := range c.ListServing(admin.RoleCompute) {
		partitions, err := c.NewAdminClient().ListPartitions(t.Context())
		require.NoError(t, err)
		if partitions[index].Owner != node.ID {
			c.Run("partitions", "move", strconv.FormatUint(partitions[index].ID, 10), node.ID)
		}
	}
	resetAccounts := func(firstID, lastID int) {
		for id := firstID; id <= lastID; id++ {
			reset := fmt.Sprint("UPDATE accounts SET logins = logins + 1, failures = 0, note = 'reset' WHERE id = ", id)
			results := distributed.PgConn().Exec(t.Context(), fmt.Sprintf("%s; INSERT INTO sessions VALUES (%d)", reset, id))
			time.Sleep(8 * time.Millisecond)
			runSQL(reset)
			require.NoError(t, results.Close())
		}
	}
	resetAccounts(1, 6)
	time.Sleep(7 * time.Second) // for a flush
	branchDirectory := datadir.Directory(filepath.Join(t.TempDir(), "branch"))
	c.Run("branch", "create", "archived", "--output-dir", string(branchDirectory))
	branchStore, err := branchDirectory.ReadStore()
	require.NoError(t, err)
	c.Run("backup", archivedBackupURL)
	runSQL(fmt.Sprintf("INSERT INTO facts VALUES ('branch', '%s'), ('instant', now())", branchStore.URL))

	resetAccounts(7, 18)
	for id := 1; id <= 12; id++ {
		runSQL(fmt.Sprint("UPDATE accounts SET failures = failures + 1 WHERE id = ", id))
	}
	require.Equal(t, accountsAtKill, queryValue(t, c, accountSummary))
	writeDiskArchive(t, c)
}

func TestHistoriesOfEarlierBuildsOpen(t *testing.T) {
	paths, err := filepath.Glob("testdata/histories/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			c := startArchivedCluster(t, path, archivedHistoryFlag)
			require.Equal(t, accountsAtKill, queryValue(t, c, accountSummary))
			requireAccountsInStream(t, c)

			branch := NewCluster(t, append([]string{"--adopt"}, smallClusterArguments...)...)
			c.Run("branch", "create", "past", "--at", queryValue(t, c, "SELECT value FROM facts WHERE name = 'instant'"), "--output-dir", string(branch.Directory))
			branch.Start()
			require.Equal(t, accountsAtBackup, queryValue(t, branch, accountSummary))
			require.Zero(t, branch.Stop())

			// The archive has no directory of its branch, so that takes over the directory of the new one.
			store, err := branch.Directory.ReadStore()
			require.NoError(t, err)
			store.URL = queryValue(t, c, "SELECT value FROM facts WHERE name = 'branch'")
			require.NoError(t, branch.Directory.WriteStore(store))
			branch.Start()
			require.Equal(t, accountsAtBackup, queryValue(t, branch, accountSummary))
			require.Zero(t, branch.Stop())

			restored := StartCluster(t, smallClusterArguments...)
			restored.Run("restore", archivedBackupURL, "--backup-data-dir", string(c.Directory))
			require.Equal(t, accountsAtBackup, queryValue(t, restored, accountSummary))

			conn := c.Connect()
			for id := 13; id <= 18; id++ {
				_, err := conn.Exec(t.Context(), "UPDATE accounts SET failures = failures + 1 WHERE id = $1", id)
				require.NoError(t, err)
			}
			require.Zero(t, c.Stop()) // flushes
			c.Start()
			require.Equal(t, "2 1 reset 18", queryValue(t, c, accountSummary))
		})
	}
}

// requireAccountsInStream replays the slot "consumer" up to the current position, and compares the result with the table.
func requireAccountsInStream(t *testing.T, c *Cluster) {
	end, err := strconv.ParseUint(queryValue(t, c, "SELECT pg_wal_lsn_diff(pg_current_wal_lsn(), '0/0')::text"), 10, 64)
	require.NoError(t, err)
	conn, err := pgconn.Connect(t.Context(), c.DSN+"&replication=database")
	require.NoError(t, err)
	defer conn.Close(t.Context())
	conn.Frontend().Send(&pgproto3.Query{String: "START_REPLICATION SLOT consumer LOGICAL 0/0 (proto_version '1', publication_names 'changes')"})
	require.NoError(t, conn.Frontend().Flush())
	var decoder pgoutput.Decoder
	replica := pgoutputtest.Replica{Tables: map[string]*pgoutputtest.Table{"accounts": {KeyColumns: []string{"id"}}}}
	for replica.Position < end {
		response, err := conn.ReceiveMessage(t.Context())
		require.NoError(t, err)
		data, isData := response.(*pgproto3.CopyData)
		if !isData {
			require.IsType(t, &pgproto3.CopyBothResponse{}, response, "%+v", response)
			continue
		}
		message, err := decoder.DecodeCopyData(append([]byte{}, data.Data...))
		require.NoError(t, err)
		_, err = replica.Apply(message)
		require.NoError(t, err)
	}
	table := c.Connect().PgConn().ExecParams(t.Context(), "TABLE accounts", nil, nil, nil, nil).Read()
	require.NoError(t, table.Err)
	require.Equal(t, pgoutputtest.FormatRows(pgoutputtest.DecodeResult(table)), pgoutputtest.FormatRows(replica.Tables["accounts"].ListRows()))
}
