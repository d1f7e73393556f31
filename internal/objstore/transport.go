package objstore

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"
)

const (
	// maxResponseBytes is the largest object that one S3 PUT can create.
	maxResponseBytes = 5 << 30
	// maxPreallocatedBytes bounds the memory that a wrong Content-Length can claim.
	maxPreallocatedBytes = 256 << 20
	maxResponseHeadBytes = 1 << 20
	// maxCopiedBodyBytes is the largest body that is written together with its head.
	maxCopiedBodyBytes = 64 << 10
	// drainTimeout is how long the connection of a cancelled request waits for its handshake or response, so that it can be reused.
	drainTimeout    = 5 * time.Second
	maxDrainedBytes = 256 << 10
)

// errStaleConnection reports that a connection from the pool ended before its response began.
var errStaleConnection = errors.New("the server closed an idle connection")

// transport sends HTTP/1.1 requests on the calling goroutine. http.Transport hands each one to two others, and closes
// the connection of every request that loses to its hedge. See journal/decisions/get-cost.md.
type transport struct {
	connections connectionPool
	// proxied is set if requests go through a proxy.
	proxied *http.Transport
}

// newTransport takes a nil proxy for direct connections.
func newTransport(tlsConfig *tls.Config, proxy *url.URL) *transport {
	t := &transport{connections: connectionPool{tlsConfig: tlsConfig, byEndpoint: map[*endpoint]*endpointPool{}}}
	if proxy != nil {
		t.proxied = &http.Transport{
			Proxy: http.ProxyURL(proxy), TLSClientConfig: tlsConfig, TLSHandshakeTimeout: connectTimeout,
			MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: idleTimeout, DisableCompression: true,
		}
	}
	return t
}

// doRoundTrip sends head and body, and reads the whole response. It may append to head.
func (t *transport) doRoundTrip(ctx context.Context, e *endpoint, head, body []byte) (response, error) {
	if t.proxied != nil {
		return t.exchangeThroughProxy(ctx, e, head, body)
	}
	c, err := t.connections.takeConnection(ctx, e, getAttemptOptions(ctx).class)
	if err != nil {
		return response{}, err
	}
	wasReused := c.isReused
	c.request.Method = http.MethodGet
	if bytes.HasPrefix(head, []byte(http.MethodHead)) {
		c.request.Method = http.MethodHead
	}
	stopInterrupt := context.AfterFunc(ctx, c.interrupt)
	writeErr := c.writeRequest(head, body)
	// A server may refuse a request and close the connection before it has read the body.
	_, waitErr := c.reader.Peek(1)
	var reply response
	var isReusable bool
	if waitErr == nil {
		reply, isReusable, err = c.readResponse(maxResponseBytes)
	}
	isInterrupted := !stopInterrupt()
	switch {
	case isInterrupted && writeErr == nil && waitErr != nil:
		go t.drainConnection(e, c)
	case isReusable && writeErr == nil && !isInterrupted:
		t.connections.returnConnection(e, c)
	default:
		c.close()
	}
	if waitErr != nil && wasReused && !isInterrupted {
		t.connections.closeEndpoint(e) // The others have been idle for longer.
		return response{}, fmt.Errorf("%w: %w", errStaleConnection, waitErr)
	}
	return reply, cmp.Or(waitErr, err)
}

// drainConnection discards the response to an interrupted request.
func (t *transport) drainConnection(e *endpoint, c *connection) {
	<-c.interrupted
	_ = c.socket.SetDeadline(time.Now().Add(drainTimeout))
	_, isReusable, _ := c.readResponse(maxDrainedBytes)
	if !isReusable {
		c.close()
		return
	}
	_ = c.socket.SetDeadline(time.Time{})
	t.connections.returnConnection(e, c)
}

func (t *transport) exchangeThroughProxy(ctx context.Context, e *endpoint, head, body []byte) (response, error) {
	parsed, err := parseRequest(ctx, e, head, body)
	if err != nil {
		return response{}, err
	}
	received, err := t.proxied.RoundTrip(parsed)
	if err != nil {
		return response{}, err
	}
	defer received.Body.Close()
	return readBody(received, maxResponseBytes)
}

func parseRequest(ctx context.Context, e *endpoint, head, body []byte) (*http.Request, error) {
	parsed, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(head)))
	if err != nil {
		return nil, err
	}
	outgoing, err := http.NewRequestWithContext(ctx, parsed.Method, e.scheme+"://"+e.host+parsed.RequestURI, bytes.NewReader(body))
	if err == nil {
		outgoing.Header = parsed.Header
	}
	return outgoing, err
}

func (t *transport) closeIdleConnections() {
	t.connections.closeIdleBefore(time.Now().Add(idleTimeout))
	if t.proxied != nil {
		t.proxied.CloseIdleConnections()
	}
}

func (c *connection) writeRequest(head, body []byte) error {
	c.limit.N = maxResponseHeadBytes
	if len(body) <= maxCopiedBodyBytes {
		head, body = append(head, body...), nil
	}
	_, err := c.stream.Write(head)
	if err == nil && body != nil {
		_, err = c.stream.Write(body)
	}
	return err
}

//nolint:bodyclose // Closing would read the rest of a refused body. The caller closes the connection instead.
func (c *connection) readResponse(maxBodyBytes int64) (reply response, isReusable bool, err error) {
	received, err := http.ReadResponse(c.reader, &c.request)
	for err == nil && received.StatusCode < http.StatusOK {
		received, err = http.ReadResponse(c.reader, &c.request)
	}
	if err != nil {
		return response{}, false, err
	}
	c.isReused = true
	c.limit.N = 2 * maxResponseBytes
	reply, err = readBody(received, maxBodyBytes)
	return reply, err == nil && !received.Close && c.reader.Buffered() == 0, err
}

func readBody(received *http.Response, maxBodyBytes int64) (reply response, err error) {
	reply = response{status: received.StatusCode, header: received.Header, length: received.ContentLength}
	switch {
	case received.Request.Method == http.MethodHead:
	case reply.length >= 0 && reply.length <= min(maxBodyBytes, maxPreallocatedBytes):
		reply.body = make([]byte, reply.length)
		_, err = io.ReadFull(received.Body, reply.body)
	default:
		reply.body, err = io.ReadAll(http.MaxBytesReader(nil, received.Body, maxBodyBytes))
	}
	return reply, err
}
