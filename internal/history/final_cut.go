package history

import (
	"context"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/kv/keys"
	"spate/internal/objstore"
)

// maxClockLead exceeds the lead of any node's clock.
const maxClockLead = 365 * 24 * time.Hour

// OpenFinalCut is OpenCut for Latest. If storage has lost a current checkpoint, it replays the history from its last base instead.
// The Instant of that cut is the current time, which the versions of a node with a fast clock can exceed.
func OpenFinalCut(ctx context.Context, store objstore.Store, files *lsm.Store, routes keys.Span) (*Cut, error) {
	cut, err := OpenCut(ctx, store, files, Latest, routes)
	if !isLost(err) {
		return cut, err
	}
	cut, replayErr := OpenCut(ctx, store, files, hlc.Timestamp(time.Now().Add(maxClockLead).UnixNano()), routes)
	if replayErr != nil {
		return nil, err
	}
	cut.Instant = hlc.Timestamp(time.Now().UnixNano())
	return cut, nil
}
