package catalog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
)

// TestDeparseKeepsNesting puts each form, in parentheses, into each operand position of every form.
func TestDeparseKeepsNesting(t *testing.T) {
	forms := strings.Split(`? + ?;? - ?;? * ?;- ?;? || ?;? = ?;? < ?;? AND ?;? OR ?;NOT ?;? IS NULL;? IS NOT TRUE;? IS DISTINCT FROM ?;`+
		`? BETWEEN ? AND ?;? NOT IN (?, 2);? = ANY (?);? LIKE ?;? ILIKE ? ESCAPE ?;? SIMILAR TO ?;?::text;?::numeric(5,2)[];? COLLATE "C";? AT TIME ZONE ?;`+
		`(?)[1];(?).f;CASE ? WHEN ? THEN ? END;coalesce(?, 1);nullif(?, ?);ARRAY[?];(?, 1);extract(year FROM ?);position(? IN ?);`+
		`substring(? FROM ? FOR 1);trim(? FROM ?);? ->> ?;? IN (SELECT 1);? > ALL (SELECT 1);-1;1.5e3;interval '1' day;date '2020-01-01';E'\\''';true;current_date`, ";")
	for _, outer := range forms {
		for _, inner := range forms {
			for position := range strings.Count(outer, "?") {
				parts := strings.Split(outer, "?")
				text := strings.Join(parts[:position+1], "a") + "(" + strings.ReplaceAll(inner, "?", "b") + ")" + strings.Join(parts[position+1:], "c")
				node, err := parser.ParseExpression(text)
				require.NoError(t, err, text)
				// The library omits the parentheses around a left operand IN, which DeparseExpression must notice.
				if _, err = DeparseExpression(node); err != nil {
					assert.Contains(t, inner, " IN (", text)
					assert.Equal(t, sqlerr.FeatureNotSupported, sqlerr.GetCode(err), text)
				}
			}
		}
	}
}
