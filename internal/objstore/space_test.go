package objstore

import (
	"context"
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
	s.client.recordFreeSpace("5000") // another disk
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
			require.NoError(t, guard.WaitForSpace(t.Context()))
			client.recordFreeSpace("499")
			require.ErrorIs(t, guard.WaitForSpace(t.Context()), expected)
			require.Equal(t, expected == nil, time.Now().After(freedAt))
		})
	}
}
