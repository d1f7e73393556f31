package disk

import (
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// pageCacheFS imitates Linux for one file: the embedded file system is the page cache, and a failed fsync marks
// the dirty pages as clean without writing them.
type pageCacheFS struct {
	vfs.FS
	failsSync bool
	// dirty holds the writes since the last fsync, each of which updates device.
	dirty  []func()
	device []byte
}

func (f *pageCacheFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.OpenReadWrite(name, category)
}

func (f *pageCacheFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category)
	return &pageCacheFile{File: file, fs: f}, err
}

type pageCacheFile struct {
	vfs.File
	fs     *pageCacheFS
	offset int64
}

func (f *pageCacheFile) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *pageCacheFile) WriteAt(data []byte, offset int64) (int, error) {
	written := slices.Clone(data)
	f.fs.dirty = append(f.fs.dirty, func() { copy(f.fs.device[offset:], written) })
	return f.File.WriteAt(slices.Clone(data), offset)
}

func (f *pageCacheFile) SyncData() error {
	dirty := f.fs.dirty
	f.fs.dirty = nil
	if f.fs.failsSync {
		return syscall.EIO
	}
	for _, write := range dirty {
		write()
	}
	return nil
}

func TestRecordsReplayedAfterFailedFsyncAreDurable(t *testing.T) {
	fileSystem := &pageCacheFS{FS: vfs.NewMem(), failsSync: true, device: make([]byte, 100)}
	journal := openTestJournal(t, fileSystem)
	journal.Append(func(buffer []byte) []byte { return append(buffer, "record"...) })
	journal.Flush()
	require.ErrorIs(t, journal.Run(t.Context(), nil), syscall.EIO)

	fileSystem.failsSync = false
	replayed := replayAll(t, fileSystem, 1)
	require.Equal(t, []string{"record"}, replayed)

	afterPowerLoss, err := fileSystem.FS.Create("/journal/"+getSegmentName(1), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = afterPowerLoss.Write(fileSystem.device)
	require.NoError(t, err)
	require.Equal(t, replayed, replayAll(t, fileSystem.FS, 1))
}
