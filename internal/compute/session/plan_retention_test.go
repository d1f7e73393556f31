package session

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/protocol"
)

func TestStatementTableRetainsNoOldCatalog(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		var catalogs []weak.Pointer[kv.Catalog]
		for slot := uint32(1); slot <= 50; slot++ {
			require.Equal(f, protocol.Reply_COMMITTED, f.run(f.newRequest(fmt.Sprintf("ALTER TABLE t ADD c%d int", slot))).State)
			request := f.newRequest(fmt.Sprintf("UPDATE t SET c%d = k", slot))
			request.Steps[0].StatementSlot = slot
			require.Equal(f, protocol.Reply_COMMITTED, f.run(request).State)
			txn, err := f.DB.Begin(f.Context(), kv.Options{})
			require.NoError(f, err)
			catalogs = append(catalogs, weak.Make(txn.GetCatalog()))
			txn.Rollback()
		}
		for range 3 { // A sync.Pool keeps its entries for two collections.
			runtime.GC()
		}
		retained := slices.DeleteFunc(catalogs, func(catalog weak.Pointer[kv.Catalog]) bool { return catalog.Value() == nil })
		require.LessOrEqual(f, len(retained), 8, "catalog.Cache holds 8 committed versions")
	})
}
