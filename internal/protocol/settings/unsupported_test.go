package settings

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql/sqlerr"
)

func TestParametersOfPostgresAreAppliedOrUnsupported(t *testing.T) {
	for _, test := range []struct{ name, value, expectedCode string }{
		{"lc_numeric", "C", ""},
		{"lc_time", "de_DE", sqlerr.FeatureNotSupported},
		{"plpgsql.check_asserts", "false", ""},
		{"plpgsql.extra_errors", "too_many_rows", sqlerr.FeatureNotSupported},
		{"plpgsql.variable_conflict", "use_column", sqlerr.FeatureNotSupported},
		{"gin_fuzzy_search_limit", "1", sqlerr.FeatureNotSupported},
		{"no_such_parameter", "1", sqlerr.UndefinedObject},
	} {
		_, err := New("user", "database").With(test.name, test.value)
		if test.expectedCode == "" {
			assert.NoError(t, err, test.name)
		} else {
			assert.Equal(t, test.expectedCode, sqlerr.GetCode(err), test.name)
		}
	}
}
