package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/txn/catalog"
)

func countKeys(t *testing.T, node *Node, span keys.Span) int {
	transaction, err := node.Engine.Begin(t.Context(), kv.Options{})
	require.NoError(t, err)
	defer transaction.Rollback()
	var entries []kv.Entry
	for scan := (&kv.ScanRequest{Span: span}); !scan.Span.IsEmpty(); {
		entries, err = transaction.Scan(t.Context(), scan, entries)
		require.NoError(t, err)
	}
	return len(entries)
}

func TestDroppedIndexesShareCatalogEntries(t *testing.T) {
	runWithSmallNode(t, func(t *testing.T, s *sqlScenario) {
		user := s.openSession("CREATE TABLE staging (id int PRIMARY KEY, code int);" + strings.Repeat("CREATE INDEX ON staging (code);", 9))
		for number := range 10 { // Each live index lies between dropped ones.
			user.requireRows(fmt.Sprintf("CREATE TABLE kept_%d AS SELECT 1 AS id", number))
			user.requireRows(strings.Repeat("TRUNCATE staging;", 10) + "INSERT INTO staging VALUES (1, 1)")
			user.requireRows("BEGIN; TRUNCATE staging, kept_0; ROLLBACK")
		}
		require.LessOrEqual(t, countKeys(t, s.nodes[0], keys.Span{Start: catalog.EncodeKey(catalog.DroppedIndexBase), End: catalog.EncodeKey(catalog.LockEntryID)}), 11)

		s.nodes[0].Process.Kill(false)
		time.Sleep(30 * time.Second)
		for _, node := range s.ListNodes() {
			require.NoError(t, node.Engine.CompactAll(t.Context()))
		}
		for number := range 10 {
			require.Equal(t, "[1]", user.requireRows(fmt.Sprintf("TABLE kept_%d", number)))
		}
		require.Equal(t, "[1]", user.requireRows("SELECT id FROM staging WHERE code = 1"))
	})
}

func TestPartitionsOfDroppedTablesAreMerged(t *testing.T) {
	runWithSmallNode(t, func(t *testing.T, s *sqlScenario) {
		user := s.openSession()
		for number := range 6 {
			user.requireRows(fmt.Sprintf("CREATE TABLE table_%d (id %s PRIMARY KEY); INSERT INTO table_%[1]d SELECT generate_series(1, 100)", number, []string{"int", "serial"}[number%2]))
		}
		user.requireRows("CREATE TABLE unloaded (id int PRIMARY KEY)")
		time.Sleep(10 * time.Second)
		user.requireRows("SELECT spate_split(name, '5') FROM unnest('{table_0, table_1, table_3, unloaded}'::text[]) name")
		// listBoundaries returns the number of the table of each boundary.
		listBoundaries := func() (tables []keys.GroupID) {
			for _, current := range s.getView().Ranges[1:] {
				tables = append(tables, keys.GetGroup(current.Start).GetAllocated()-keys.FirstUserID)
			}
			return tables
		}
		require.ElementsMatch(t, []keys.GroupID{0, 0, 1, 1, 2, 3, 3, 4, 5, 6}, listBoundaries())
		user.requireRows("DROP TABLE table_0, table_1, table_4, table_5")
		time.Sleep(2 * scaleInDelay)
		require.ElementsMatch(t, []keys.GroupID{2, 3, 3, 6}, listBoundaries())
		require.Equal(t, "[200]", user.requireRows("SELECT count(*) FROM (TABLE table_2 UNION ALL TABLE table_3) united"))
	})
}
