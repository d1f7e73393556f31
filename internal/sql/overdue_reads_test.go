package sql_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/kv"
	"spate/internal/sql"
)

// inconsistentTxn fails every validation that does not precede a statement.
type inconsistentTxn struct{ kv.Txn }

func (inconsistentTxn) ValidateOverdueReads(context.Context) error {
	return &kv.RetryError{Cause: kv.Conflict}
}

func TestLongComputationValidatesOverdueReads(t *testing.T) {
	c := newClient(t, sql.Options{})
	for _, statement := range []string{
		"DO $$BEGIN FOR n IN 1..10000 LOOP END LOOP; EXCEPTION WHEN OTHERS THEN NULL; END$$",
		"SELECT count(*) FROM generate_series(1, 10000)",
		"WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 10000) SELECT max(n) FROM numbers",
	} {
		txn := inconsistentTxn{c.begin()}
		assert.ErrorAs(t, c.runIn(txn, statement).err, new(*kv.RetryError), statement)
		txn.Rollback()
	}
}
