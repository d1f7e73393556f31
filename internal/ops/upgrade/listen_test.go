package upgrade

import (
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNewProxyOutwaitsAPausedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		releasedAt := time.Now().Add(time.Minute)
		_, err := ListenWhenFree(t.Context(), func() (net.Listener, error) {
			if time.Now().Before(releasedAt) {
				return nil, syscall.EADDRINUSE
			}
			return &net.TCPListener{}, nil
		})
		require.NoError(t, err)
	})
}
