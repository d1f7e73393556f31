package replica

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestStreamRequestOutlastsThePeersIdentityRequest(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/stream") {
			time.Sleep(handshakeTimeout + tickInterval)
			w.Header().Set("Connection", "Upgrade")
			w.Header().Set("Upgrade", peerProtocol)
			w.WriteHeader(http.StatusSwitchingProtocols)
		}
	}))
	defer server.Close()
	address := server.Listener.Addr().String()
	n, err := Open(Options{
		NodeIndex: 2, PeerAddresses: []string{address, address, address}, FileSystem: vfs.NewMem(), DataDirectory: "/data",
		SegmentBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer n.Close()
	connection, err := n.peers[0].dialStream(1)
	require.NoError(t, err)
	require.NoError(t, connection.Close())
}
