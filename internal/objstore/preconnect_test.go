package objstore

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPreconnectResumesSessionsInParallel(t *testing.T) {
	client, _, _ := openTLSClient(t, echoPath)
	handshakes := make(chan tls.ConnectionState, 1+preconnectParallelism)
	client.transport.connections.tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
		handshakes <- state
		if state.DidResume {
			<-t.Context().Done()
		}
		return nil
	}
	NewReliable(client).Preconnect(1 + preconnectParallelism)
	for index := range cap(handshakes) {
		state := <-handshakes
		require.Equal(t, tls.CurveP256, state.CurveID)
		require.Equal(t, index > 0, state.DidResume)
	}
}
