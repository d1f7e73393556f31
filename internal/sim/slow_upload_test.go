package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

func TestPrepareWithSlowUploadIsNotRefused(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		// The rows stay in memory until the prepare, and are too large for its log record.
		const rowCount, paddingBytes, uploadDelay = 600, 8000, time.Second
		value := row.AppendBytes(nil, paddingColumn, make([]byte, paddingBytes))
		var mutations []kv.Mutation
		for id := range int64(rowCount) {
			mutations = append(mutations, kv.Mutation{Key: encodeKey(ledgerIndex, 1, id), Value: value, MustNotExist: true})
		}
		large := s.begin(s.nodes[0])
		require.NoError(t, large.Write(s.ctx, mutations))
		s.AddStoreHook(func(_ *Process, request memstore.Request) error {
			if _, _, isFile := layout.File.ParseName(request.Name); isFile && request.Operation == objstore.OpPut && request.Phase == memstore.AfterEffect {
				time.Sleep(uploadDelay)
			}
			return nil
		})
		require.NoError(t, large.commit())
		require.NotZero(t, s.getCounter("txn.Resolutions"), "the coordinator did not ask for the vote")
	})
}
