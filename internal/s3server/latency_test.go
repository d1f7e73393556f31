package s3server_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"spate/internal/objstore"
	"spate/internal/s3server"
	"spate/internal/s3server/s3servertest"
)

func TestRequestThatJoinsAnEarlierBatchKeepsItsInjectedLatency(t *testing.T) {
	const latency = 100 * time.Millisecond
	client := s3servertest.NewCluster(t, 3, func(config *s3server.Config) { config.MinLatency, config.MaxLatency = latency, latency }).OpenClient()
	store := objstore.NewReliable(client)
	var requests sync.WaitGroup
	for index := range 50 {
		requests.Go(func() {
			start := time.Now()
			_, err := store.Put(t.Context(), fmt.Sprint("object/", index), []byte("data"), objstore.Condition{})
			assert.NoError(t, err)
			assert.GreaterOrEqual(t, time.Since(start), latency)
		})
		time.Sleep(latency / 20)
	}
	requests.Wait()
}
