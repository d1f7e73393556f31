package builtin

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/sql/pgtest"
)

// TestUnicodeDataAgainstPostgreSQL derives unicode.txt from the server's responses for every character. -record writes it.
func TestUnicodeDataAgainstPostgreSQL(t *testing.T) {
	connection := pgtest.Connect(t, nil)
	queryPairs := func(query string) (pairs [][2]int) {
		results, err := connection.Exec(t.Context(), query).ReadAll()
		require.NoError(t, err)
		for _, row := range results[0].Rows {
			first, _ := strconv.Atoi(string(row[0]))
			second, _ := strconv.Atoi(string(row[1]))
			pairs = append(pairs, [2]int{first, second})
		}
		return pairs
	}
	queryPairs("CREATE UNLOGGED TABLE characters AS SELECT n, chr(n) AS c FROM generate_series(1, 0x10ffff) n WHERE n NOT BETWEEN 0xd800 AND 0xdfff")
	var expected strings.Builder
	writeItems := func(name string, items []string) {
		for line := range slices.Chunk(items, 12) {
			fmt.Fprintln(&expected, name, strings.Join(line, " "))
		}
	}
	for _, name := range []string{"lower", "upper", "casefold"} {
		var items []string
		for pairs := queryPairs(fmt.Sprintf("SELECT n, ascii(%s(c)) - n FROM characters WHERE %[1]s(c) <> c ORDER BY n", name)); len(pairs) > 0; {
			count, stride := 1, max(1, pairs[min(1, len(pairs)-1)][0]-pairs[0][0])
			for count < len(pairs) && pairs[count] == [2]int{pairs[0][0] + count*stride, pairs[0][1]} {
				count++
			}
			items = append(items, fmt.Sprintf("%x-%x/%d%+d", pairs[0][0], pairs[count-1][0], stride, pairs[0][1]))
			pairs = pairs[count:]
		}
		writeItems(name+"()", items)
	}
	for name := range strings.FieldsSeq("alnum alpha ascii blank cntrl digit graph lower print punct space upper word xdigit") {
		var items []string
		for _, bounds := range queryPairs("SELECT min(n), max(n) FROM (SELECT n, n - row_number() OVER (ORDER BY n) AS run FROM characters " +
			"WHERE c ~ '[[:" + name + ":]]') GROUP BY run ORDER BY 1") {
			items = append(items, fmt.Sprintf("%x-%x", bounds[0], bounds[1]))
		}
		writeItems(name, items)
	}
	if *record {
		require.NoError(t, os.WriteFile("unicode.txt", []byte(expected.String()), 0o644))
		return
	}
	require.Equal(t, expected.String(), unicodeData)
}
