package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/history/backup"
	"spate/internal/objstore/memstore"
	"spate/internal/objstore/objstoretest"
)

func TestBackupHasBothGroupsOfAnIndex(t *testing.T) {
	var objects map[string][]byte
	Run(t, Options{Seed: 1, NodeCount: 2}, func(t *testing.T, c *Cluster) {
		startSQLClient(t, c).mustRunScript(`CREATE TABLE holds (id int PRIMARY KEY); INSERT INTO holds VALUES (1);
			CREATE TABLE seats (id bigserial PRIMARY KEY, hold_id int REFERENCES holds); CREATE INDEX seats_hold ON seats (hold_id);
			INSERT INTO seats SELECT n, CASE WHEN n % 100 > 0 THEN 1 END FROM generate_series(65001, 67000) n`)
		store := memstore.New(StoreOptions)
		_, err := newBackupClient(c, store).Create(t.Context())
		require.NoError(t, err)
		objects = objstoretest.ReadObjects(t, store)
	})
	runWithBackup(t, objects, func(t *testing.T, c *Cluster, restorer *backup.Client) {
		_, err := restorer.Restore(t.Context())
		require.NoError(t, err)
		client := startSQLClient(t, c)
		const query = "SELECT count(*) FROM seats WHERE hold_id IS NULL"
		require.Contains(t, queryText(client, "EXPLAIN "+query), "seats_hold")
		require.Equal(t, "20\n", queryText(client, query))
	})
}
