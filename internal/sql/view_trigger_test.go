package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
)

func TestTriggerOnViewIsUnsupportedUnlessInvalid(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE VIEW totals AS SELECT 1", "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'")
	for clause, expected := range map[string]sqlerr.Code{
		"INSERT ON totals": sqlerr.FeatureNotSupported, "INSERT ON totals FOR EACH ROW": sqlerr.WrongObjectType, "TRUNCATE ON totals": sqlerr.WrongObjectType,
	} {
		require.Equal(t, expected, c.run("CREATE TRIGGER audit AFTER "+clause+" EXECUTE FUNCTION audit()").err.Code, clause)
	}
}
