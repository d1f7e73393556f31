package sql_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
)

// At whichever check the context ends, the statement fails as canceled, and leaves no result of a partial binding in a cache.
func TestCancellationEndsBindingOfStoredDefinition(t *testing.T) {
	for _, text := range []string{"ALTER TABLE public.seats RENAME TO chairs", "ALTER TABLE public.seats RENAME id TO number", "SELECT definition FROM pg_views"} {
		c := newClient(t, sql.Options{}, "CREATE TABLE seats (id int)", "CREATE VIEW numbers AS TABLE seats UNION VALUES (0)"+strings.Repeat(", (0 + 0)", 1000),
			"SELECT set_config('search_path', '', false)")
		isCanceledInBinding := false
		for checkCount := int64(0); ; checkCount++ {
			ctx := newExpiringContext(t, checkCount)
			err := c.execute(ctx, t, text, func() error { return nil })
			if err == nil {
				break
			}
			require.Equal(t, sqlerr.QueryCanceled, sqlerr.Convert(err).Code, "%s after %d checks", text, checkCount)
			isCanceledInBinding = checkCount >= 2
		}
		assert.True(t, isCanceledInBinding, text)
		assert.Contains(t, c.mustRun(t, "SELECT left(definition, 200) FROM pg_views WHERE viewname = 'numbers'")[0], "public.", text)
	}
}
