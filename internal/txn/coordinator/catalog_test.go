package coordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/txn/wire"
)

func TestCatalogChangesThatFitInNoMessageAreRefused(t *testing.T) {
	changes := slices.Repeat([]*wire.CatalogChange{{Entry: 1, Data: make([]byte, 1<<20)}}, 512)
	_, err := newAnnouncement(changes)
	require.ErrorAs(t, err, new(*kv.LimitError))
	op, err := newAnnouncement(changes[:499])
	require.NoError(t, err)
	require.Len(t, op.CatalogChanges, 499)
}
