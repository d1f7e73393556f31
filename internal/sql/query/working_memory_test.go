package query

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/kvtest"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/parser"
)

func runStatement(ctx context.Context, e *Engine, text string) error {
	txn, session := failure.Must(e.db.Begin(ctx, kv.Options{})), &Session{UserOID: catalog.BootstrapRoleOID}
	defer txn.Rollback()
	_, _, err := e.Execute(ctx, txn, session, failure.Must(e.Compile(ctx, txn, session, failure.Must(parser.ParseOne(text)), text, nil)), Request{})
	return err
}

func TestLargeComputationsWaitForWorkingMemory(t *testing.T) {
	documents := "(SELECT '[" + strings.Repeat("1,", 50000) + "1]'::jsonb FROM generate_series(1, 2) OFFSET 0) s (d)"
	for text, mustWait := range map[string]bool{
		"SELECT jsonb_array_length(('[' || repeat('1,', 50000) || '1]')::jsonb)":      true,
		"DO $$ BEGIN EXECUTE 'SELECT 1 IN (0' || repeat(', 1', 10000) || ')'; END $$": true,
		"SELECT DISTINCT d FROM " + documents:                                         true,
		"SELECT d FROM " + documents + " ORDER BY d":                                  true,
		"SELECT jsonb_array_length('[1]'), length(repeat('x', 1000000))":              false,
	} {
		synctest.Test(t, func(t *testing.T) {
			e, longText := NewEngine(kvtest.New(), 4<<20, nil), strings.Repeat("1, ", 100_000)
			releaseCapacity := failure.Must(e.ReserveCompilationMemory(t.Context(), longText))
			defer failure.Must(e.ReserveCompilationMemory(t.Context(), longText))() // the one overcommit
			results := make(chan error, 1)
			go func() { results <- runStatement(t.Context(), e, text) }()
			synctest.Wait()
			require.Equal(t, mustWait, len(results) == 0, text)
			releaseCapacity()
			require.NoError(t, <-results, text)
		})
	}
}
