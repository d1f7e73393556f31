package sql_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/sql"
	"spate/internal/sql/types"
)

func TestChildCachesOfForeignKeysShareOneLimit(t *testing.T) {
	if !isInChildProcess(t) {
		return
	}
	c := newClient(t, sql.Options{}, "CREATE TABLE customers (id int PRIMARY KEY)", "INSERT INTO customers SELECT generate_series(1, 20)",
		"CREATE FUNCTION audit_deletion() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audits VALUES (1); RETURN NULL; END'",
		"CREATE TABLE audits (id int)", "CREATE TRIGGER audit AFTER DELETE ON customers FOR EACH ROW EXECUTE FUNCTION audit_deletion()")
	for number := range 6 { // The keys of each table have 6 MB.
		c.mustRun(t, fmt.Sprintf("CREATE TABLE orders_%d (id text PRIMARY KEY, customer_id int REFERENCES customers ON DELETE CASCADE)", number))
		c.mustRun(t, fmt.Sprintf("INSERT INTO orders_%d SELECT id || repeat('k', 3000), 2 + id %% 19 FROM generate_series(1, 2000) id", number))
	}
	types.SetMemoryLimit(128 << 20)
	txn := &triggerHeapObserver{Txn: c.begin()}
	defer txn.Rollback()
	initialBytes := measureLiveHeap()
	require.Nil(t, c.runIn(txn, "DELETE FROM customers").err)
	require.Positive(t, txn.heapBytes)
	assert.Less(t, txn.heapBytes-initialBytes, int64(12<<20))
	assert.Equal(t, []string{"0"}, c.runIn(txn, "SELECT count(*) FROM (TABLE orders_0 UNION ALL TABLE orders_5) orders").rows)
}

// triggerHeapObserver measures the heap at the first insert, which is that of the trigger.
type triggerHeapObserver struct {
	kv.Txn
	heapBytes int64
}

func (o *triggerHeapObserver) Write(ctx context.Context, mutations []kv.Mutation) error {
	if o.heapBytes == 0 && mutations[0].Value != nil {
		o.heapBytes = measureLiveHeap()
	}
	return o.Txn.Write(ctx, mutations)
}
