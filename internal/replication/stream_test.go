package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/engine/nodestate"
)

func TestNoChangeHasTheEndPositionAtWhichAConsumerResumes(t *testing.T) {
	for requestedStart, expected := range map[LSN][]LSN{
		101: {99, 100, 98, 102},  // after the commit at 100
		102: {99, 100, 101, 102}, // within the transaction, whose change the consumer must find
	} {
		s := &stream{position: requestedStart, isStarted: true}
		s.RequestedStart, s.Send = requestedStart, func([]byte, LSN) error { return nil }
		require.NoError(t, s.processRound(t.Context(), []nodestate.Changes{{Commit: 100}}, 100))
		s.encoder.startTransaction(108, 9)
		var positions []LSN
		for range expected {
			const positionOffset = 6 // after the header of CopyData and the kind of XLogData
			start := s.encoder.beginChange('I', 1)
			positions = append(positions, LSN(bigEndian.Uint64(s.encoder.buffer[start+positionOffset:])))
		}
		require.Equal(t, expected, positions)
	}
}
