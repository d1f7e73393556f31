// Package history retains what is needed to open any instant of a recent period: some versions of the cluster state with their
// checkpoints and files, which are the bases, and copies of all logs since the oldest, in packs. It also registers the branches
// that share a cluster's files. spec/history.pml is the model, and journal/decisions/history.md has the reasons.
package history

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"

	"github.com/klauspost/compress/s2"

	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/wal"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/rpc"
)

const (
	indexName      = layout.HistoryDirectory + "index"
	baseNameFormat = layout.HistoryDirectory + "base/%d"
	packDirectory  = layout.HistoryDirectory + "log/"
	packNameFormat = packDirectory + "%d/%d-%d-%d"
	// logEnd is the endSlot of the last pack of a log.
	logEnd = math.MaxUint64
)

func getBaseName(version uint64) string { return fmt.Sprintf(baseNameFormat, version) }

// packID holds what the name of a pack says. The packs of two collectors may overlap.
type packID struct {
	node, firstSlot, endSlot uint64
	// minStamp is at or below the stamps of this pack and of all later slots.
	minStamp hlc.Timestamp
}

func (p packID) getName() string {
	return fmt.Sprintf(packNameFormat, p.node, p.firstSlot, p.endSlot, p.minStamp)
}

func parsePackName(name string) (p packID, ok bool) {
	_, err := fmt.Sscanf(name, packNameFormat, &p.node, &p.firstSlot, &p.endSlot, &p.minStamp)
	return p, err == nil
}

func readObject(ctx context.Context, store objstore.Store, name string, message rpc.Message) (etag string, err error) {
	data, etag, err := store.Get(ctx, name)
	if err == nil {
		data, err = layout.Unwrap(name, data)
	}
	if err == nil {
		data, err = s2.Decode(nil, data)
	}
	if err == nil {
		err = message.UnmarshalVT(data)
	}
	if err != nil {
		return etag, fmt.Errorf("read %s: %w", name, err)
	}
	return etag, nil
}

func encodeObject(name string, message rpc.Message) []byte {
	payload := make([]byte, message.SizeVT())
	_, _ = message.MarshalToSizedBufferVT(payload) // proto3 marshalling cannot fail
	return layout.Wrap(name, s2.Encode(nil, payload))
}

func writeObject(ctx context.Context, store objstore.Store, name string, message rpc.Message) (byteCount int, err error) {
	data := encodeObject(name, message)
	_, err = store.Put(ctx, name, data, objstore.Condition{})
	return len(data), err
}

// swapObject replaces the object that has etag, or creates it if etag is empty. message must be unique, so that an attempt that
// meets its own duplicate succeeds. It returns the new ETag.
func swapObject(ctx context.Context, store objstore.Store, name, etag string, message rpc.Message) (string, error) {
	etag, err := objstore.Swap(ctx, store, name, encodeObject(name, message), objstore.Condition{IfAbsent: etag == "", IfMatch: etag, DiscardsReplaced: true})
	if err != nil {
		return "", fmt.Errorf("update %s: %w", name, err)
	}
	return etag, nil
}

// isLost reports whether err says that an object is absent or corrupt.
func isLost(err error) bool {
	return errors.Is(err, objstore.ErrNotFound) || errors.Is(err, layout.ErrCorrupt) || errors.Is(err, wal.ErrLostSlot) || errors.Is(err, wal.ErrMissingSlot)
}

func appendFiles(files []*nodestate.File, ids iter.Seq[lsm.FileID]) []*nodestate.File {
	for id := range ids {
		files = append(files, &nodestate.File{Node: id.Node, Sequence: id.Sequence})
	}
	return files
}
