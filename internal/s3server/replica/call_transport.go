package replica

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"spate/internal/base/socket"
)

// callPingInterval is the response gap after which a call connection is pinged.
const callPingInterval = lostTicks / 2 * tickInterval

// NewHTTP2Config returns the settings for both ends of the calls between nodes.
func NewHTTP2Config() *http.HTTP2Config {
	return &http.HTTP2Config{
		MaxConcurrentStreams: 8192, MaxReadFrameSize: sendChunkSize,
		MaxReceiveBufferPerStream: 512 << 10, MaxReceiveBufferPerConnection: 4<<20 - 1,
	}
}

// newCallTransport multiplexes calls on one HTTP/2 connection, which ends with current. Abandoning a call leaves it open.
func (n *Node) newCallTransport(current *stream) *http.Transport {
	transport := &http.Transport{
		DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
			connection, err := socket.NewDialer(connectTimeout)(current.ctx, network, address)
			if err != nil {
				return nil, err
			}
			watched := &callConnection{Conn: connection}
			ctx, cancel := context.WithCancel(current.ctx)
			context.AfterFunc(ctx, func() { _ = connection.Close() })
			n.runUnderLock(func() { current.callConnections[watched] = cancel })
			return watched, nil
		},
		TLSClientConfig: n.handshakeTransport.TLSClientConfig.Clone(), TLSHandshakeTimeout: peerRequestTimeout,
		MaxConnsPerHost: 1, IdleConnTimeout: time.Minute, DisableCompression: true, Protocols: &http.Protocols{}, HTTP2: NewHTTP2Config(),
	}
	transport.HTTP2.SendPingTimeout = callPingInterval
	transport.Protocols.SetHTTP2(true)
	transport.Protocols.SetUnencryptedHTTP2(true)
	return transport
}

// callConnection is a connection of newCallTransport.
type callConnection struct {
	net.Conn
	hasReceived atomic.Bool
	// unresponsiveTicks counts the peer's ticks, as its pings on the stream show them. The node's lock guards it.
	unresponsiveTicks int
}

func (c *callConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.hasReceived.Store(true)
	return count, err
}

// closeUnresponsiveCallConnections follows a ping. A slow peer delays all its connections, but a firewall or a faulty path can drop just one.
func (p *peer) closeUnresponsiveCallConnections() {
	for c, closeConnection := range p.stream.callConnections {
		if c.unresponsiveTicks += p.getPingTicks(); c.hasReceived.Swap(false) {
			c.unresponsiveTicks = 0
		}
		if c.unresponsiveTicks > lostTicks+2*p.getRoundTripTicks() {
			closeConnection()
			delete(p.stream.callConnections, c)
		}
	}
}
