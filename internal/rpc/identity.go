package rpc

import (
	"crypto/tls"
	"fmt"
)

// NewClusterNetwork returns a network that connects only processes with the same clusterID. Both ends check it in the
// TLS handshake, as the application protocol. A dial to another cluster fails with "no application protocol".
func NewClusterNetwork(config *tls.Config, clusterID string) TLSNetwork {
	protocol := "spate/" + clusterID
	config = config.Clone()
	config.NextProtos = []string{protocol}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol != protocol {
			return fmt.Errorf("the peer sent no cluster ID, expected %s; it may run an earlier version", clusterID)
		}
		return nil
	}
	return TLSNetwork{Config: config}
}
