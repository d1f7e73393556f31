package sql_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/kvtest"
	"spate/internal/sql"
	"spate/internal/sql/types"
)

// delayedDB delays an engine's own transactions, and so its statistics.
type delayedDB struct{ kv.DB }

func (d delayedDB) Begin(ctx context.Context, options kv.Options) (kv.Txn, error) {
	time.Sleep(time.Millisecond)
	return d.DB.Begin(ctx, options)
}

// delayedTxn counts and delays its calls of ScanParallel.
type delayedTxn struct {
	kv.Txn
	scanCount int
}

func (d *delayedTxn) ScanParallel(ctx context.Context, request *kv.ScanRequest, reduction *kv.Reduction, visit func([]kv.Entry) error) error {
	d.scanCount++
	time.Sleep(time.Second)
	return d.Txn.ScanParallel(ctx, request, reduction, visit)
}

func openClientWithoutStatistics(t *testing.T) *client {
	c := openClient(t, delayedDB{kvtest.New()}, sql.Options{})
	for _, statement := range []string{
		"CREATE TABLE orders (shop int, id int, buyer int, PRIMARY KEY (shop, id))", "CREATE INDEX ON orders (shop, buyer)",
		"CREATE TABLE line (shop int, id int, number int, amount int, PRIMARY KEY (shop, id, number))",
		"INSERT INTO orders SELECT 1, g, g FROM generate_series(1, 2000) g", "INSERT INTO line SELECT 1, g / 5, g % 5, 1 FROM generate_series(5, 10004) g",
	} {
		c.mustRun(t, statement)
	}
	return c
}

func TestLongQueryRestartsOnceStatisticsAreLoaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := openClientWithoutStatistics(t)
		txn := &delayedTxn{Txn: c.begin()}
		defer txn.Rollback()
		result := c.runIn(txn, `SELECT sum((SELECT sum(amount) FROM orders JOIN line USING (shop, id) WHERE shop = 1 AND buyer = g))
			FROM generate_series(1, 200) g`)
		assert.Equal(t, []string{"1000"}, result.rows)
		assert.Positive(t, txn.scanCount, "scans of all lines before the statistics are loaded")
		assert.Less(t, txn.scanCount, 20, "scans of all lines")
		time.Sleep(time.Minute) // lets the sampling end
	})
}

func TestLoadOfStatisticsDoesNotRepeatVolatileParameterCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := openClientWithoutStatistics(t)
		c.mustRun(t, "CREATE SEQUENCE calls")
		c.mustRun(t, "CREATE DOMAIN counted AS int CHECK (nextval('calls') > 0)")
		txn := &delayedTxn{Txn: c.begin()}
		defer txn.Rollback()
		statement, err := c.engine.Prepare(txn, &c.session, `SELECT $1::counted, sum((SELECT sum(amount) FROM orders JOIN line USING (shop, id) WHERE shop = 1 AND buyer = g))
			FROM generate_series(1, 20) g`, nil)
		require.NoError(t, err)
		_, err = c.engine.Execute(c.ctx, txn, &c.session, statement, sql.Request{Parameters: []types.Value{types.NewInt(1)}})
		require.NoError(t, err)
		assert.Equal(t, []string{"1"}, c.runIn(txn, "SELECT currval('calls')").rows)
		time.Sleep(time.Minute) // lets the sampling end
	})
}
