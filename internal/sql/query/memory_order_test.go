package query

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/quota"
	"spate/internal/kv"
	"spate/internal/kv/kvtest"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/parser"
)

func TestOlderTransactionGetsStatementMemoryFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memoryLimit, text = 4 << 20, "SELECT i FROM generate_series(1, 10000) i ORDER BY -i"
		e := NewEngine(kvtest.New(), memoryLimit, nil)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		txn, session := failure.Must(e.db.Begin(ctx, kv.Options{})), &Session{UserOID: catalog.BootstrapRoleOID, TransactionTime: time.Now()}
		defer txn.Rollback()
		time.Sleep(time.Millisecond)
		for range 40 { // None releases its memory, as if it waited for a lock of txn.
			go func() { _ = e.memory.Reserve(ctx, &quota.Account{TransactionTime: time.Now()}, memoryLimit) }()
		}
		synctest.Wait()
		measureStatement := func() time.Duration {
			start := time.Now()
			_, _, err := e.Execute(ctx, txn, session, failure.Must(e.Compile(t.Context(), txn, session, failure.Must(parser.ParseOne(text)), text, nil)), Request{})
			require.NoError(t, err)
			return time.Since(start)
		}
		require.Less(t, measureStatement(), 2*time.Second, "virtual time of the oldest transaction")
		session.TransactionTime = time.Now()
		reader := txn
		txn = failure.Must(e.db.Begin(ctx, kv.Options{}))
		defer txn.Rollback()
		_, _, err := e.Execute(ctx, txn, session, failure.Must(e.Compile(t.Context(), txn, session, failure.Must(parser.ParseOne("CREATE TABLE written ()")), "", nil)), Request{})
		require.NoError(t, err)
		require.Less(t, measureStatement(), time.Second, "virtual time of the youngest transaction, with locks")
		txn = reader
		require.Greater(t, measureStatement(), 30*time.Second, "virtual time of the youngest transaction")
	})
}
