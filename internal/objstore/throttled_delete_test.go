package objstore

import (
	"context"
	"hash/crc32"
	"net/http"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

// partitionedStore has one write rate limit per partition. It deletes each name that its partition admits,
// and reports SlowDown if any name was refused.
type partitionedStore struct {
	Store
	limits       []*rate.Limiter
	latency      time.Duration
	mu           sync.Mutex
	deletedNames map[string]bool
}

func (s *partitionedStore) Delete(_ context.Context, names []string) (err error) {
	time.Sleep(s.latency)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range names {
		if s.limits[crc32.ChecksumIEEE([]byte(name))%uint32(len(s.limits))].Allow() {
			s.deletedNames[name] = true
		} else {
			err = &ResponseError{StatusCode: http.StatusServiceUnavailable, Code: "SlowDown"}
		}
	}
	return err
}

func TestThrottledDeleteUsesMostOfTheRateLimit(t *testing.T) {
	const partitionCount, partitionRate = 3, 30
	for _, latency := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := &partitionedStore{latency: latency, deletedNames: map[string]bool{}}
				for range partitionCount {
					limit := rate.NewLimiter(partitionRate, partitionRate)
					limit.AllowN(time.Now(), partitionRate) // The logs have used the burst.
					store.limits = append(store.limits, limit)
				}
				names := make([]string, maxKeysPerDelete)
				for index := range names {
					names[index] = strconv.Itoa(index)
				}
				start := time.Now()
				require.NoError(t, NewReliable(store).Delete(t.Context(), names))
				require.Len(t, store.deletedNames, len(names))
				require.Greater(t, float64(len(names))/time.Since(start).Seconds(), 0.75*partitionCount*partitionRate, "names per second of virtual time")
			})
		})
	}
}
