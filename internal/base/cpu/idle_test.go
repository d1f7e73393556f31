package cpu

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadyDescriptorsAreServedBeforeTheIdleWaiter(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	waitForIdle, err := NewIdleWaiter(t.Context())
	require.NoError(t, err)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	var servedCount atomic.Int64
	go func() {
		defer reader.Close()
		for {
			if _, err := reader.Read(make([]byte, 1)); err != nil {
				return
			}
			runtime.Gosched()
			servedCount.Add(1)
		}
	}()
	timelyCount := 0
	for index := range int64(100) {
		_, err := writer.Write([]byte{0})
		require.NoError(t, err)
		waitForIdle()
		if servedCount.Load() > index {
			timelyCount++
		}
	}
	require.Greater(t, timelyCount, 80, "the runtime's order is not strict")
}
