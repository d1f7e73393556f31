package rpc

import (
	"crypto/tls"
	"errors"
	"fmt"
)

// ErrOtherVersion reports a peer with another protocol version.
var ErrOtherVersion = errors.New("the peer runs another version of Spate: " +
	"stop every process of the cluster, then start all of them with the newer version (see CHANGELOG.md)")

// NewClusterNetwork returns a network that connects only processes with the same clusterID and protocol version. Both ends
// check them in the TLS handshake, as the application protocol. A dial to another cluster fails with "no application
// protocol", and one to another version with ErrOtherVersion.
func NewClusterNetwork(config *tls.Config, clusterID string) TLSNetwork {
	anyVersion := "spate/" + clusterID
	protocol := fmt.Sprintf("%s/%d", anyVersion, ProtocolVersion)
	config = config.Clone()
	config.NextProtos = []string{protocol, anyVersion}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol != protocol {
			return ErrOtherVersion
		}
		return nil
	}
	return TLSNetwork{Config: config}
}
