package s3servertest

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is an in-memory file system that knows which writes have been synced, and can fail.
type Disk struct {
	*vfs.MemFS
	// SyncDelay is the time.Duration of an fsync. It widens the window in which a power loss matters.
	SyncDelay atomic.Int64
	// FailsWrites makes every write and fsync return ENOSPC.
	FailsWrites atomic.Bool
	// SkipsSync makes the fsync of a file do nothing, which tests of durability must notice.
	SkipsSync atomic.Bool
	FreeBytes atomic.Uint64

	syncGate, readGate sync.RWMutex
}

// NewDisk returns an empty disk.
func NewDisk() *Disk { return wrapMemFS(vfs.NewCrashableMem()) }

func wrapMemFS(memory *vfs.MemFS) *Disk {
	d := &Disk{MemFS: memory}
	d.SyncDelay.Store(int64(time.Millisecond))
	d.FreeBytes.Store(math.MaxInt64)
	return d
}

// CloneAfterCrash returns what a power loss would leave. With random, that may include some unsynced
// blocks and directory entries.
func (d *Disk) CloneAfterCrash(random *rand.Rand) *Disk {
	config := vfs.CrashCloneCfg{RNG: random}
	if random != nil {
		config.UnsyncedDataPercent = 50 * random.IntN(2)
	}
	return wrapMemFS(d.CrashClone(config))
}

// ListFiles returns the size of each file below directory, by path.
func (d *Disk) ListFiles(directory string) map[string]int64 {
	sizes := map[string]int64{}
	names, _ := d.List(directory)
	for _, name := range names {
		path := d.PathJoin(directory, name)
		if info, err := d.Stat(path); err == nil && info.IsDir() {
			for path, size := range d.ListFiles(path) {
				sizes[path] = size
			}
		} else if err == nil {
			sizes[path] = info.Size()
		}
	}
	return sizes
}

// FlipByte durably corrupts one byte of a file.
func (d *Disk) FlipByte(path string, offset int64) error {
	file, err := d.MemFS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	var data [1]byte
	if _, err := file.ReadAt(data[:], offset); err != nil {
		return err
	}
	data[0] ^= 0xff
	if _, err := file.WriteAt(data[:], offset); err != nil {
		return err
	}
	return file.Sync()
}

// BlockSyncs makes every fsync of a file wait until resume is called.
func (d *Disk) BlockSyncs() (resume func()) { return closeGate(&d.syncGate) }

// BlockBodyReads makes every read of an object's body wait until resume is called.
func (d *Disk) BlockBodyReads() (resume func()) { return closeGate(&d.readGate) }

func closeGate(gate *sync.RWMutex) (open func()) {
	gate.Lock()
	return sync.OnceFunc(gate.Unlock)
}

func waitForGate(gate *sync.RWMutex) {
	gate.RLock()
	defer gate.RUnlock()
}

// Open implements vfs.FS.
func (d *Disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if !strings.HasSuffix(name, "checkpoint") {
		waitForGate(&d.readGate)
	}
	return d.MemFS.Open(name, options...)
}

// GetDiskUsage implements vfs.FS.
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.FreeBytes.Load()}, nil
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrapFile(d.MemFS.Create(name, category))
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.wrapFile(d.MemFS.OpenReadWrite(name, category, options...))
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// MemFS.ReuseForWrite takes a read lock twice, which can deadlock with CloneAfterCrash.
	if err := d.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return d.OpenReadWrite(newName, category)
}

func (d *Disk) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return diskFile{file, d}, nil
}

type diskFile struct {
	vfs.File
	disk *Disk
}

// Write writes half of data before it fails.
func (f diskFile) Write(data []byte) (int, error) {
	data = slices.Clone(data) // With the race detector, MemFS overwrites its input.
	if f.disk.FailsWrites.Load() {
		count, _ := f.File.Write(data[:len(data)/2])
		return count, syscall.ENOSPC
	}
	return f.File.Write(data)
}

func (f diskFile) SyncData() error { return f.Sync() }

func (f diskFile) Sync() error {
	waitForGate(&f.disk.syncGate)
	time.Sleep(time.Duration(f.disk.SyncDelay.Load()))
	switch {
	case f.disk.FailsWrites.Load():
		return syscall.ENOSPC
	case f.disk.SkipsSync.Load():
		return nil
	default:
		return f.File.Sync()
	}
}
