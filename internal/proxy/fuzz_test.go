package proxy_test

import (
	"bytes"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// FuzzMessages sends arbitrary bytes before and after a login. The proxy must not panic, must release the
// connection and its locks, and must go on serving.
func FuzzMessages(f *testing.F) {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(f, err)
	for _, path := range paths {
		script, err := os.ReadFile(path)
		require.NoError(f, err)
		for section := range strings.SplitSeq(strings.ReplaceAll(string(script), "20000", "20"), "\n\n") {
			var seed []byte
			for line := range strings.Lines(section) {
				for _, message := range parseRequest(f, line) {
					seed, err = message.Encode(seed)
					require.NoError(f, err)
				}
			}
			f.Add(seed)
		}
	}
	f.Add([]byte("Q\xff\xff\xff\xff"))
	f.Add([]byte("B\x00\x00\x00\x08\x00\x00\xff\xffE\x00\x00\x00\x04D\x00\x00\x00\x04S\x00\x00\x00\x04"))
	f.Add([]byte("\x00\x00\x00\x0d\x00\x03\x00\x09a\x00b\x00\x00p\x00\x00\x00\x05\x00"))
	f.Fuzz(func(t *testing.T, input []byte) {
		runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
			conn := p.connect(t)
			execute(t, conn, "CREATE TABLE t (k int PRIMARY KEY, v text); SET statement_timeout = 100")
			anonymous, err := p.clients.Dial(t.Context(), p.address)
			require.NoError(t, err)
			hijacked, err := conn.PgConn().Hijack()
			require.NoError(t, err)
			for _, stream := range []net.Conn{anonymous, hijacked.Conn} {
				_, err = stream.Write(input)
				require.NoError(t, err)
				require.NoError(t, stream.SetDeadline(time.Now().Add(time.Second)))
				response, _ := io.ReadAll(stream) // ends with the timeout or the connection
				require.False(t, bytes.Contains(response, []byte("\x00CXX000\x00")), "internal error: %q", response)
				require.NoError(t, stream.Close())
			}
			execute(t, p.connect(t), "SET lock_timeout = 10000; DROP TABLE IF EXISTS t CASCADE")
		})
	})
}
