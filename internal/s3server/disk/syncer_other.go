//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// syncer has a thread of its own only on Linux.
type syncer struct{}

func newSyncer() (*syncer, error) { return &syncer{}, nil }

func (*syncer) close() {}

func (*syncer) writeAndSync(file vfs.File, data []byte) error { return writeAndSync(file, data) }
