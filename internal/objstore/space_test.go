package objstore

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// reportingStore reports the result of getFreeBytes with each response.
type reportingStore struct {
	Store
	client       *S3
	getFreeBytes func() string
}

func (s reportingStore) Head(context.Context, string) (Object, error) {
	s.client.recordFreeSpace(s.getFreeBytes())
	s.client.recordFreeSpace("500000000") // another disk
	return Object{}, ErrNotFound
}

func TestSpaceGuardWaitsForTheFullestDisk(t *testing.T) {
	for freeDelay, expected := range map[time.Duration]error{time.Minute: nil, time.Hour: ErrFull} {
		synctest.Test(t, func(t *testing.T) {
			client, freedAt := &S3{}, time.Now().Add(freeDelay)
			client.recordFreeSpace("1000")
			guard := NewReliable(client).NewSpaceGuard()
			guard.store = NewReliable(reportingStore{client: client, getFreeBytes: func() string {
				if time.Now().Before(freedAt) {
					return "499"
				}
				return "500"
			}})
			client.recordFreeSpace("500")
			require.NoError(t, guard.WaitForSpace(t.Context(), 0))
			client.recordFreeSpace("499")
			require.ErrorIs(t, guard.WaitForSpace(t.Context(), 0), expected)
			require.Equal(t, expected == nil, time.Now().After(freedAt))
		})
	}
}

func newTestGuard(freeBytes int, getFreeBytes func() string) *SpaceGuard {
	client := &S3{}
	client.recordFreeSpace(strconv.Itoa(freeBytes))
	guard := NewReliable(client).NewSpaceGuard()
	guard.store = NewReliable(reportingStore{client: client, getFreeBytes: getFreeBytes})
	return guard
}

func TestSpaceGuardWaitsWhileFreeSpaceRisesBelowItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := newTestGuard(1000, func() string { return "499" })
		guard.client.recordFreeSpace("400")
		require.ErrorIs(t, guard.WaitForSpace(t.Context(), 0), ErrFull)
	})
}

func TestSpaceGuardCountsWritesThatNoReportIncludes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := newTestGuard(8<<20, func() string { return strconv.Itoa(8 << 20) })
		require.NoError(t, guard.WaitForSpace(t.Context(), 1<<20))
		require.ErrorIs(t, guard.WaitForSpace(t.Context(), 1<<20+1), ErrFull)
		require.NoError(t, newTestGuard(256<<20, nil).WaitForSpace(t.Context(), 1<<40))
	})
}
