package sql_test

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"weak"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/sim"
	"spate/internal/sql/sqlerr"
)

func TestRunningRoutineRetainsNoOldCatalog(t *testing.T) {
	const changeCount, step = 60, "COMMENT ON TABLE seats IS 'changed'; RAISE NOTICE '%', 1;"
	for name, body := range map[string]string{
		"sequence": strings.Repeat(step, changeCount),
		"loop":     "FOR n IN 1..60 LOOP PERFORM run_step(); END LOOP;",
	} {
		runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
			c.mustRun(t, "CREATE TABLE seats ()")
			c.mustRun(t, "CREATE FUNCTION run_step() RETURNS void LANGUAGE plpgsql AS $$BEGIN "+step+" END$$")
			txn := c.begin()
			var catalogs []weak.Pointer[kv.Catalog]
			c.session.SendNotice = func(*sqlerr.Error) {
				if catalogs = append(catalogs, weak.Make(txn.GetCatalog())); len(catalogs) < changeCount {
					return
				}
				for range 3 { // A sync.Pool keeps its entries for two collections.
					runtime.GC()
				}
				retained := slices.DeleteFunc(slices.Clone(catalogs), func(catalog weak.Pointer[kv.Catalog]) bool { return catalog.Value() == nil })
				assert.LessOrEqual(t, len(retained), changeCount/3, name)
			}
			require.Nil(t, c.runIn(txn, "DO $$BEGIN "+body+" END$$").err)
			require.Len(t, catalogs, changeCount)
			txn.Rollback()
		})
	}
}
