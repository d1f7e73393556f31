package ddl_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/kvtest"
	"spate/internal/sql"
	"spate/internal/sql/catalog"
)

func TestNamesOfUnusedGroupsAreRemoved(t *testing.T) {
	db := kvtest.New()
	session := newSpateSession(db, sql.NewEngine(db, sql.Options{}))
	session.mustRun(t, "CREATE TABLE shows (show_id int PRIMARY KEY)")
	for index := range 600 {
		session.mustRun(t, fmt.Sprintf("CREATE TABLE scratch (key%d int PRIMARY KEY)", index), "DROP TABLE scratch")
	}
	session.mustRun(t, "CREATE TABLE seats (show_id int PRIMARY KEY)")

	txn, err := db.Begin(t.Context(), kv.Options{})
	require.NoError(t, err)
	defer txn.Rollback()
	schema, err := catalog.Decode(txn.GetCatalog(), nil)
	require.NoError(t, err)
	require.LessOrEqual(t, len(schema.GetAllocations().Groups), 256)
	tables := catalog.List[*catalog.Table](schema)
	require.Len(t, tables, 2)
	require.Equal(t, tables[0].Primary.Group, tables[1].Primary.Group)
}
