package sql_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/sql"
)

// catalogResultRecorder keeps the checks of UseCatalogResult.
type catalogResultRecorder struct {
	kv.Txn
	checks []func(context.Context, *kv.Catalog) bool
}

func (r *catalogResultRecorder) UseCatalogResult(_ []kv.ObjectID, isUnchanged func(context.Context, *kv.Catalog) bool) {
	r.checks = append(r.checks, isUnchanged)
}

func TestChangedCatalogResultIsNotAcceptedAfterEndOfContext(t *testing.T) {
	c := newClient(t, sql.Options{})
	reader := &catalogResultRecorder{Txn: c.begin()}
	defer reader.Rollback()
	require.Equal(t, []string{"0"}, c.runIn(reader, "SELECT count(*) FROM pg_roles WHERE rolname = 'auditor'").rows)
	require.Len(t, reader.checks, 1)
	isUnchanged := reader.checks[0]
	c.mustRun(t, "CREATE ROLE auditor")
	later := c.begin()
	defer later.Rollback()

	ctx, cancel := context.WithCancel(t.Context())
	assert.True(t, isUnchanged(ctx, reader.GetCatalog()))
	assert.False(t, isUnchanged(ctx, later.GetCatalog()))
	cancel()
	assert.False(t, isUnchanged(ctx, later.GetCatalog()), "both results are empty once the context has ended")
}
