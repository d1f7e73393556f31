package disk

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func startSyncer(t *testing.T) *syncer {
	s, err := newSyncer()
	require.NoError(t, err)
	t.Cleanup(s.close)
	return s
}

func TestSyncerAppendsAndReportsWriteErrors(t *testing.T) {
	s, path := startSyncer(t), filepath.Join(t.TempDir(), "file")
	writable, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer writable.Close()
	readOnly, err := vfs.Default.Open(path)
	require.NoError(t, err)
	defer readOnly.Close()

	require.NoError(t, s.writeAndSync(writable, []byte("first ")))
	require.ErrorIs(t, s.writeAndSync(readOnly, []byte("refused")), syscall.EBADF)
	require.NoError(t, s.writeAndSync(writable, []byte("second")))
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "first second", string(contents))
}

type descriptorFile struct {
	vfs.File
	descriptor uintptr
}

func (f descriptorFile) Fd() uintptr { return f.descriptor }

// A write to a full pipe blocks like one to a stalled disk, and fdatasync on a pipe fails with EINVAL.
func TestBlockedSyncerHoldsNoProcessorAndSyncsAfterTheWrite(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	s, data, result := startSyncer(t), bytes.Repeat([]byte("0123456789"), 400_000), make(chan error, 1)
	go func() { result <- s.writeAndSync(descriptorFile{descriptor: writer.Fd()}, bytes.Clone(data)) }()

	received := make([]byte, len(data))
	_, err = io.ReadFull(reader, received[:1])
	require.NoError(t, err)
	runtime.GC()
	require.Empty(t, result)
	_, err = io.ReadFull(reader, received[1:])
	require.NoError(t, err)
	require.Equal(t, data, received)
	require.ErrorIs(t, <-result, syscall.EINVAL)
}
