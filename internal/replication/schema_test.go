package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/history"
	"spate/internal/kv/keys"
)

func TestStreamForgetsTheIndexesThatItsCatalogLacks(t *testing.T) {
	s := &stream{rows: &rowStore{cut: &history.Cut{}}, ignoredIndexes: map[keys.IndexID]bool{keys.FirstUserID: true}}
	_, err := s.loadCatalog(t.Context(), 1)
	require.NoError(t, err)
	require.Empty(t, s.ignoredIndexes)
}
