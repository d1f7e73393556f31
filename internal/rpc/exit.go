package rpc

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"syscall"
)

// HasExited reports whether the machine at peer's address shows that peer no longer serves there: it refuses the
// connection, or another process answers. Any other failure proves nothing. peer.Node must not be 0.
func HasExited(ctx context.Context, network Network, peer Peer) bool {
	stream, err := network.Dial(ctx, peer.Address)
	if err != nil {
		return errors.Is(err, syscall.ECONNREFUSED)
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { _ = stream.SetDeadline(pastDeadline) })()
	greeting := encodeGreeting(0)
	_, err = io.ReadFull(stream, greeting)
	return err == nil && greeting[0] == protocolVersion && binary.LittleEndian.Uint64(greeting[1:]) != peer.Node
}
