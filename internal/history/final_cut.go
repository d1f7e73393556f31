package history

import (
	"context"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/kv/keys"
	"spate/internal/objstore"
)

// maxClockLead exceeds the lead of any node's clock.
const maxClockLead = 365 * 24 * time.Hour

// OpenFinalCut is OpenCut for Latest. If storage has lost a current checkpoint, it replays the history from its last base instead.
// The Instant of that cut is the current time, which the versions of a node with a fast clock can exceed. The packs lack the votes, so a
// transaction without an outcome counts as committed. Use only rows for which that is safe, such as counters that never decrease.
func OpenFinalCut(ctx context.Context, store objstore.Store, files *lsm.Store, routes keys.Span) (*Cut, error) {
	cut, err := OpenCut(ctx, store, files, Latest, routes)
	if !isLost(err) {
		return cut, err
	}
	instant := hlc.Timestamp(time.Now().Add(maxClockLead).UnixNano())
	reader := &cutReader{store: store, client: cluster.NewClient(store, nil), instant: instant, routes: routes, presumesCommit: true}
	cut, replayErr := reader.readCut(ctx, files)
	if replayErr != nil {
		return nil, err
	}
	cut.Instant = hlc.Timestamp(time.Now().UnixNano())
	return cut, nil
}

// commitPrepared commits the prepared transactions of each log after all its others, in the order of their proposals.
func commitPrepared(logs []*logReader) {
	for _, log := range logs {
		for _, prepared := range log.listPrepared() {
			log.addOutcome(prepared.Record.GetTransactionID(), log.instant-hlc.Timestamp(len(log.prepared)))
		}
	}
}
