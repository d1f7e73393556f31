package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A transaction may wait for its first lock for many reports before it reaches its other ranges.
func TestSampleIsReportedOnlyWithAllItsRoutes(t *testing.T) {
	db := &DB{}
	db.sampler.takeEnded(4)
	txn := &Txn{db: db, isFinished: true}
	txn.recordAnchor([]byte("first"), true)
	for range 100 {
		require.Empty(t, db.sampler.takeEnded(4))
	}
	txn.recordAnchor([]byte("second"), true)
	txn.Rollback()
	samples := db.sampler.takeEnded(4)
	require.Len(t, samples, 1)
	require.Len(t, samples[0].Uses, 2)
}
