package objstore_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/ctxtime"
	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
)

func TestQuorumUsesItsReserveOnceTheBudgetOfHedgesHasRefilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewReliable(memstore.New(memstore.Options{}).NewClient(func(ctx context.Context, request memstore.Request) error {
			if strings.HasPrefix(request.Name, "slow/") {
				ctxtime.Sleep(ctx, time.Hour)
			}
			return ctx.Err()
		}))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		putObjects := func(name string) {
			for range 100 {
				go func() { _, _ = store.Put(ctx, name, []byte{0}, objstore.Condition{}) }()
			}
			time.Sleep(100 * time.Millisecond)
		}
		putObjects("fast/samples")
		putObjects("slow/hedges")
		replaced := make(chan error, 1)
		go func() {
			_, err := store.NewQuorumObject([...]string{"first/entry", "slow/entry", "third/entry"}).Replace(ctx, []byte{0}, false)
			replaced <- err
		}()
		time.Sleep(100 * time.Millisecond)
		require.Empty(t, replaced, "the budget must be exhausted")
		putObjects("fast/budget")
		require.Len(t, replaced, 1)
		require.NoError(t, <-replaced)
	})
}
