package objstore_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
)

func TestOnlyALowWriteLimitPerKeyIsRefused(t *testing.T) {
	for _, c := range []struct {
		isPerKey   bool
		limit      rate.Limit
		burstCount int
		expected   error
	}{
		{true, 1, 1, objstore.ErrKeyRateLimit}, {true, 1, 10, objstore.ErrKeyRateLimit}, {true, 2, 1, objstore.ErrKeyRateLimit},
		{true, 20, 1, nil}, {false, 12, 1, nil}, {false, 58, 6, nil},
	} {
		for seed := range uint64(20) {
			synctest.Test(t, func(t *testing.T) {
				var limiters sync.Map
				store := memstore.New(memstore.Options{Seed: seed, MinLatency: 10 * time.Millisecond, MaxLatency: 30 * time.Millisecond})
				store.SetHook(func(_ context.Context, request memstore.Request) error {
					if !c.isPerKey {
						request.Name = ""
					}
					limiter, _ := limiters.LoadOrStore(request.Name, rate.NewLimiter(c.limit, c.burstCount))
					if request.Operation == objstore.OpPut && request.Phase == memstore.BeforeEffect && !limiter.(*rate.Limiter).Allow() {
						return &objstore.ResponseError{StatusCode: http.StatusTooManyRequests}
					}
					return nil
				})
				require.ErrorIs(t, objstore.CheckKeyRate(t.Context(), store), c.expected, "%+v, seed %d", c, seed)
				require.Zero(t, store.GetStats().ObjectCount)
			})
		}
	}
}
