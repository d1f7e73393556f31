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

func TestListsAndTextComparisonsAtOwnerEqualThoseInExecutor(t *testing.T) {
	texts := []string{"''", "' '", "'a'", "'A'", "'a '", "' a'", "E'a\\t'", "'ab'", "'B'", "'_'", "'İ'", "'i'", "'É'", "'é'"}
	numbers := []string{"0", "1", "-1", "1.0", "1.5", "1.50", "100"}
	for columnType, values := range map[string][]string{
		"char(3)": texts, "bpchar": texts, "citext": texts, "text": texts, "varchar(3)": texts,
		"int": numbers, "bigint": numbers, "numeric": numbers, "numeric(9, 2)": numbers, "float4": numbers, "float8": append(numbers, "'NaN'", "'-0'"),
		"date": {"'2020-01-01'", "'2020-01-02'", "timestamp '2020-01-01'", "timestamp '2020-01-01 01:00'"},
		"interval": {
			"'0'", "'1 day'", "'24 hours'", "'-1 hour'", "'-1 day 23 hours'", "'1 month'", "'30 days'", "'31 days'", "'-1 month'", "'1 month -1 second'",
			"'infinity'", "'-infinity'", "'178000000 years'", "'-2000000000 hours'",
		},
	} {
		c := newClient(t, sql.Options{}, "CREATE EXTENSION citext", "CREATE TABLE items (id serial PRIMARY KEY)", "INSERT INTO items DEFAULT VALUES",
			"ALTER TABLE items ADD item "+columnType+" DEFAULT "+values[1], "INSERT INTO items (item) VALUES (NULL), ("+strings.Join(values, "), (")+")",
			"CREATE TABLE keyed (id int, item "+columnType+", PRIMARY KEY (id, item))", "INSERT INTO keyed SELECT * FROM items WHERE item IS NOT NULL")
		conditions := []string{"IN (" + strings.Join(values[1:], ", ") + ")", "IS NULL", "IS NOT NULL", "= ANY ('{}')", "IN (" + strings.Repeat(values[0]+", ", 70) + values[2] + ")"}
		for index, value := range values {
			list := value + ", " + values[(index+3)%len(values)]
			conditions = append(conditions, "< "+value, "= "+value, "> "+value, "IN ("+list+")", "IN (NULL, "+list+")", "NOT IN ("+list+")")
		}
		for _, condition := range conditions {
			for _, query := range []string{"SELECT id FROM items WHERE %s ORDER BY id", "SELECT id FROM keyed WHERE %s ORDER BY id"} {
				expected := c.mustRun(t, fmt.Sprintf(query, "item "+condition+" OR id < 0"))
				require.Equal(t, expected, c.mustRun(t, fmt.Sprintf(query, "item "+condition)), "%s %s", columnType, condition)
			}
		}
	}
}
