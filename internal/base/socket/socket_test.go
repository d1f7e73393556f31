package socket

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func openPair(t *testing.T) (client, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err = NewDialer(time.Minute)(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err = WrapListener(listener).Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

func TestWriteLargerThanTheSocketBufferArrivesBeforeEOF(t *testing.T) {
	client, server := openPair(t)
	expected := make([]byte, 16<<20)
	_, _ = rand.Read(expected)
	var writer errgroup.Group
	writer.Go(func() error {
		defer client.Close()
		_, err := client.Write(expected)
		return err
	})
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.NoError(t, writer.Wait())
	require.True(t, bytes.Equal(expected, received))
}

func TestErrorsMatchPackageNet(t *testing.T) {
	client, server := openPair(t)
	buffer := make([]byte, 1)
	require.NoError(t, client.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := client.Read(buffer)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	time.AfterFunc(time.Millisecond, func() { _ = server.Close() })
	_, err = server.Read(buffer)
	require.ErrorIs(t, err, net.ErrClosed)

	for err = nil; err == nil; {
		_, err = client.Write(buffer)
	}
	require.ErrorAs(t, err, new(*net.OpError))
}
