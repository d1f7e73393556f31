package rpc

import (
	"context"
	"encoding/binary"
	"io"
)

// IsReplaced reports whether an authenticated process other than peer responds at peer's address. A failed dial proves
// nothing: a firewall refuses connections to a running process too. peer.Node must not be 0.
func IsReplaced(ctx context.Context, network Network, peer Peer) bool {
	stream, err := network.Dial(ctx, peer.Address)
	if err != nil {
		return false
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { _ = stream.SetDeadline(pastDeadline) })()
	greeting := encodeGreeting(0)
	_, err = io.ReadFull(stream, greeting)
	return err == nil && greeting[0] == ProtocolVersion && binary.LittleEndian.Uint64(greeting[1:]) != peer.Node
}
