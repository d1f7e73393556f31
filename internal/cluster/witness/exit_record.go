package witness

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

// exitRecordName is the object that holds the ID of the last witness that shut down while it was a member.
const exitRecordName = "cluster/witness-exit"

func encodeExitRecord(witnessID uint64) []byte {
	return layout.Wrap(exitRecordName, binary.LittleEndian.AppendUint64(nil, witnessID))
}

// RecordExit revokes every set for good. If s is a member of the current one, it then records that in store, for a
// successor that starts on another machine.
func (s *Server) RecordExit(ctx context.Context, store objstore.Store) error {
	s.Revoke(math.MaxUint64)
	if !s.IsMember(s.getView().Witnesses) {
		return nil
	}
	_, err := store.Put(ctx, exitRecordName, encodeExitRecord(s.identity.Id), objstore.Condition{})
	return err
}

func hasExitRecord(ctx context.Context, store objstore.Store, witnessID uint64) bool {
	data, _, err := store.Get(ctx, exitRecordName)
	return err == nil && bytes.Equal(data, encodeExitRecord(witnessID))
}
