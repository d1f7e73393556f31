package objstore

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPreconnectResumesSessions(t *testing.T) {
	client, _, _ := openTLSClient(t, echoPath)
	handshakes := make(chan tls.ConnectionState, 8)
	client.transport.connections.tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
		handshakes <- state
		return nil
	}
	NewReliable(client).Preconnect(cap(handshakes))
	for index := range cap(handshakes) {
		state := <-handshakes
		require.Equal(t, tls.CurveP256, state.CurveID)
		require.Equal(t, index > 0, state.DidResume)
	}
}
