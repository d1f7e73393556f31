package sim

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
)

const scaleInDelay = 20 * time.Second

// runWithSmallNode runs test on one node, on which a transaction may take 4 MiB, and the pinned boundaries 256 KiB.
func runWithSmallNode(t *testing.T, test func(*testing.T, *sqlScenario)) {
	Run(t, Options{Seed: *firstSeed, NodeCount: 1, MemoryBytes: 16 << 20, ScaleInDelay: scaleInDelay}, func(t *testing.T, c *Cluster) {
		base := &scenario{Cluster: c, t: t, nodes: c.ListNodes()}
		test(t, &sqlScenario{scenario: base, proxy: c.StartProxy(), client: newSQLClient(t, c, rand.New(rand.NewPCG(1, 1)))})
	})
}

func TestNotificationsCountTowardMemoryOfTransactions(t *testing.T) {
	runWithSmallNode(t, func(_ *testing.T, s *sqlScenario) {
		const notify = "SELECT count(pg_notify('events', id || repeat('x', 1000))) FROM generate_series(1, 2500) id"
		first, second, third := s.openSession("BEGIN", notify), s.openSession("BEGIN", "SAVEPOINT s", notify), s.openSession("BEGIN")
		third.requireSQLState("54000", notify)
		third.requireRows("ROLLBACK; NOTIFY events")
		second.requireRows("ROLLBACK TO s")
		third.requireRows("BEGIN; " + notify)
		third.requireRows("ROLLBACK")
		first.requireRows("COMMIT")
		first.requireRows("BEGIN; " + notify)
		second.requireRows(notify)
		first.requireRows("ROLLBACK")
		second.requireRows("ROLLBACK")
		first.requireSQLState("54000", "SELECT count(pg_notify('e', id::text)) FROM generate_series(1, 50000) id")
	})
}

func TestTransactionKeepsOneVersionOfTablePerSavepoint(t *testing.T) {
	runWithSmallNode(t, func(t *testing.T, s *sqlScenario) {
		user := s.openSession("CREATE TABLE products (id int PRIMARY KEY, name text)", "COMMENT ON TABLE products IS '"+strings.Repeat("x", 100_000)+"'")
		setComments := func(label, separator string, count int) (script string) {
			for number := range count {
				script += fmt.Sprintf("COMMENT ON COLUMN products.name IS '%s %d';%s", label, number, separator)
			}
			return script
		}
		const selectComment = "SELECT col_description('products'::regclass, 2)"
		user.requireRows(setComments("first", "", 100))
		require.Equal(t, "[first 99]", user.requireRows(selectComment))

		user.requireRows("BEGIN;" + setComments("kept", "", 3) + "SAVEPOINT s;" + setComments("undone", "", 3) + "ROLLBACK TO s")
		require.Equal(t, "[kept 2]", user.requireRows(selectComment))
		user.requireSQLState("54000", setComments("excessive", "SAVEPOINT t;", 100))
		user.requireRows("ROLLBACK TO s;" + setComments("last", "SAVEPOINT t;", 10) + "COMMIT")
		require.Equal(t, "[last 9]", s.openSession().requireRows(selectComment))
	})
}

func TestTransactionFreesSupersededDefinition(t *testing.T) {
	runWithSmallNode(t, func(t *testing.T, s *sqlScenario) {
		const object = 1 << 20
		transaction, err := s.nodes[0].Engine.Begin(t.Context(), kv.Options{})
		require.NoError(t, err)
		defer transaction.Rollback()
		require.NoError(t, transaction.LockCatalog(t.Context()))
		require.NoError(t, transaction.WriteCatalog(t.Context(), object, make([]byte, 100_000)))
		superseded := weak.Make(&transaction.GetCatalog().Objects[object][0])
		require.NoError(t, transaction.WriteCatalog(t.Context(), object, make([]byte, 100_000)))
		runtime.GC()
		require.Nil(t, superseded.Value())
	})
}

func TestSplitBoundariesHaveTotalLimit(t *testing.T) {
	runWithSmallNode(t, func(t *testing.T, s *sqlScenario) {
		user := s.openSession("CREATE TABLE pages (url text PRIMARY KEY)")
		split := func(first, last int) string {
			return fmt.Sprintf("SELECT count(spate_split('pages', repeat('k', 3000) || id)) FROM generate_series(%d, %d) id", first, last)
		}
		user.requireRows(split(1, 50))
		rangeCount := len(s.getView().Ranges)
		user.requireSQLState("54000", split(51, 100))
		require.Len(t, s.getView().Ranges, rangeCount)
		user.requireRows(split(1, 60))

		// An earlier release, or a restore, can have left more.
		group := s.getView().Ranges[rangeCount-1].Start
		for number := range 60 {
			s.Split(t, fmt.Appendf(nil, "%s%d", group, number))
		}
		user.requireRows(split(1, 60))
		user.requireSQLState("54000", "SELECT spate_split('pages', 'a')")
	})
}
