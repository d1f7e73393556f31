package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/sql"
)

func TestComparisonAtOwnerEqualsComparisonInExecutor(t *testing.T) {
	values := strings.Fields("NULL 'NaN' '-0' 0 0.00 0.004 0.01 -0.01 0.1 0.10 -0.5 1 -1 9.99 10 10.0 -10 100 100.001 -100.5 99999999999999999999")
	infinities := []string{"'Infinity'", "'-Infinity'"}
	for _, columnType := range []string{"numeric", "numeric(30, 2)", "numeric(30)", "numeric(40, 18)", "numeric(50, 25)", "numeric(30, -1)", "float8", "float4"} {
		c := newClient(t, sql.Options{}, "CREATE TABLE items (id serial PRIMARY KEY)", "INSERT INTO items DEFAULT VALUES",
			"ALTER TABLE items ADD amount "+columnType+" DEFAULT 9.99", "INSERT INTO items (amount) VALUES ("+strings.Join(values, "), (")+")")
		if !strings.Contains(columnType, "(") {
			c.mustRun(t, "INSERT INTO items (amount) VALUES ("+strings.Join(infinities, "), (")+")")
		}
		conditions := []string{"IS NULL", "IS NOT NULL"}
		for _, value := range append(infinities, values...) {
			conditions = append(conditions, "< "+value, "= "+value, "> "+value)
		}
		for _, condition := range conditions {
			const query = "SELECT id FROM items WHERE %s ORDER BY id"
			expected := c.mustRun(t, fmt.Sprintf(query, "amount "+condition+" OR id < 0"))
			require.Equal(t, expected, c.mustRun(t, fmt.Sprintf(query, "amount "+condition)), "%s %s", columnType, condition)
		}
	}
}
