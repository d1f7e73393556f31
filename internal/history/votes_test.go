package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/vote"
	"spate/internal/engine/wal"
)

// A cut repeats its rounds while changeCount rises, so on a running cluster it ends only if later transactions do not count.
func TestTransactionAboveTheInstantChangesNoVote(t *testing.T) {
	const instant = 20
	votes := &logVotes{State: nodestate.NewState(1, nil)}
	addRecord := func(stamp hlc.Timestamp, record *nodestate.Record) vote.Vote_Status {
		payload, err := record.MarshalVT()
		require.NoError(t, err)
		require.NoError(t, votes.addSlot(&wal.Slot{Records: []wal.Record{{Stamp: stamp, Payload: payload}}}, stamp-1, instant))
		return votes.GetVote(record.GetTransactionID()).Status
	}
	require.Equal(t, vote.Vote_PREPARED, addRecord(instant, &nodestate.Record{Kind: nodestate.Record_PREPARE, Coordinator: 1, Start: 1}))
	require.Equal(t, vote.Vote_REFUSED, addRecord(instant+1, &nodestate.Record{Kind: nodestate.Record_PREPARE, Coordinator: 1, Start: 2}))
	require.Equal(t, vote.Vote_REFUSED, addRecord(instant+2, &nodestate.Record{Kind: nodestate.Record_OUTCOME, Coordinator: 1, Start: 2, CommitTimestamp: instant + 1}))
	require.Equal(t, 1, votes.changeCount)
}
