package disk

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	temporarySuffix = ".tmp"
	// writeChunkSize bounds the dirty data of a large file. A file system that commits in order makes
	// the journal's next fsync wait for that data.
	writeChunkSize = 1 << 20
)

// Directory is a flat directory of files.
type Directory struct {
	fs     vfs.FS
	path   string
	handle vfs.File
}

// OpenDirectory creates path durably if it is absent, and removes the files that a crash left unfinished.
func OpenDirectory(fileSystem vfs.FS, path string) (*Directory, error) {
	if err := CreateDirectory(fileSystem, path); err != nil {
		return nil, err
	}
	handle, err := fileSystem.OpenDir(path)
	if err != nil {
		return nil, err
	}
	d := &Directory{fs: fileSystem, path: path, handle: handle}
	names, err := d.List()
	for _, name := range names {
		if strings.HasSuffix(name, temporarySuffix) {
			err = errors.Join(err, d.Remove(name))
		}
	}
	// A process that was killed may have left entries that are visible and not yet durable.
	if err = errors.Join(err, handle.Sync()); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// CreateDirectory creates path and its missing parents, and syncs each new entry.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	parent := fileSystem.PathDir(path)
	if _, err := fileSystem.Stat(path); err == nil || parent == path {
		return err
	}
	if err := CreateDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	handle, err := fileSystem.OpenDir(parent)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

// Close releases the directory.
func (d *Directory) Close() error { return d.handle.Close() }

// List returns the names of the files.
func (d *Directory) List() ([]string, error) { return d.fs.List(d.path) }

// Open opens a file for reading.
func (d *Directory) Open(name string) (vfs.File, error) { return d.fs.Open(d.getPath(name)) }

func (d *Directory) getPath(name string) string { return d.fs.PathJoin(d.path, name) }

// Remove deletes a file, not durably. An absent file is not an error.
func (d *Directory) Remove(name string) error {
	if err := d.fs.Remove(d.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ReadAt fills buffer from a file.
func (d *Directory) ReadAt(name string, buffer []byte, offset int64) error {
	file, err := d.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	return readFullAt(file, buffer, offset)
}

func readFullAt(file io.ReaderAt, buffer []byte, offset int64) error {
	if count, err := file.ReadAt(buffer, offset); count < len(buffer) {
		return errors.Join(ErrCorrupt, err)
	}
	return nil
}

// WriteFile durably creates or replaces a file with what write produces. A crash leaves the old
// contents or the new ones.
func (d *Directory) WriteFile(name string, write func(io.Writer) error) error {
	temporaryName := rand.Text() + temporarySuffix
	file, err := d.fs.Create(d.getPath(temporaryName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = write(&pacedWriter{file: file}); err == nil {
		err = file.SyncData()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = d.fs.Rename(d.getPath(temporaryName), d.getPath(name))
	}
	if err != nil {
		return errors.Join(err, d.Remove(temporaryName))
	}
	return d.handle.Sync()
}

// pacedWriter starts write-back after each writeChunkSize bytes.
type pacedWriter struct {
	file   vfs.File
	offset int64
}

func (w *pacedWriter) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		var count int
		count, err = w.file.Write(data[written:min(len(data), written+writeChunkSize-int(w.offset%writeChunkSize))])
		written += count
		w.offset += int64(count)
		if err == nil && w.offset%writeChunkSize == 0 {
			_, err = w.file.SyncTo(w.offset)
		}
	}
	return written, err
}
