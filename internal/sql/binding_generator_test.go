package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/sql"
)

// bindingGenerator produces statements whose results show the types, the overloads and the variables that their names get, and the
// query level at which their volatile parts run.
type bindingGenerator struct {
	*generator
	objectCount int
}

var bindingSchema = []string{
	"CREATE DOMAIN price AS numeric(6, 2)", "CREATE DOMAIN cents AS numeric", "CREATE TYPE pair AS (x int, y int)", "CREATE SCHEMA tenant",
	"SELECT set_config('search_path', 'tenant, public', false)",
	"CREATE TABLE items (id int PRIMARY KEY, small real, exact numeric, scaled numeric(6, 2), amount price, units cents, missing int)",
	"INSERT INTO items VALUES (1, 0.1, 0.1, 0.1, 0.1, 0.1, NULL), (2, 2, 2.0, 2, 2, 2, 2), (3, 0.3, 0.3, 0.2, NULL, 0.2, NULL)",
	"CREATE FUNCTION list_types(text) RETURNS text LANGUAGE sql AS " +
		"'SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = $1::regclass AND attnum = 1'",
}

func (g *bindingGenerator) newName(prefix string) string {
	g.objectCount++
	return fmt.Sprint(prefix, g.objectCount)
}

func (g *bindingGenerator) generateColumn() string {
	return g.choose("id", "small", "exact", "scaled", "amount", "units")
}

// generateList compares a column with those of its own query, of a merged subquery and of an enclosing query.
func (g *bindingGenerator) generateList() []string {
	items := g.repeat(2, 3, ", ", func() string {
		return g.choose("i."+g.generateColumn(), "o."+g.generateColumn(), "o."+g.generateColumn(), "c.tenth", "0.3", "(SELECT o.exact)")
	})
	return []string{"SELECT id, ARRAY(SELECT i.id FROM items i, (SELECT 0.1 AS tenth) c WHERE i." + g.generateColumn() + g.choose(" IN (", " NOT IN (") + items + ") ORDER BY 1) FROM items o"}
}

func (g *bindingGenerator) generateRowComparison() []string {
	row := func() string {
		return "(" + g.choose("id", "1", "2") + ", " + g.choose("missing", "NULL::int", "2") + ")"
	}
	cast := g.choose("", "::pair")
	return []string{"SELECT id, " + g.choose(
		"CASE "+row()+" WHEN "+row()+" THEN 1 END",
		row()+cast+" IN ("+g.repeat(1, 3, ", ", func() string { return row() + cast })+")",
		row()+cast+" BETWEEN "+row()+cast+" AND "+row()+cast,
	) + " FROM items"}
}

// generateDerivedTable shows the domain and the modifier of a result.
func (g *bindingGenerator) generateDerivedTable() []string {
	name, left, right := g.newName("derived"), g.generateColumn(), g.generateColumn()
	query := g.choose(
		fmt.Sprintf("SELECT %s(%s, %s) AS v FROM items", g.choose("coalesce", "greatest"), left, right),
		fmt.Sprintf("SELECT nullif(%s, 0) AS v FROM items", left),
		fmt.Sprintf("SELECT CASE WHEN id = 1 THEN %s ELSE %s END AS v FROM items", left, right),
		fmt.Sprintf("SELECT %s::%s AS v FROM items", left, g.choose("price", "cents", "numeric")),
		fmt.Sprintf("SELECT %s AS v FROM items UNION ALL SELECT %s FROM items", left, right),
		fmt.Sprintf("SELECT v FROM (SELECT %s AS v FROM items) a %s JOIN (SELECT %s AS v FROM items) b USING (v)", left, g.choose("", "LEFT", "RIGHT"), right),
	)
	return []string{"CREATE TABLE " + name + " AS " + query, "SELECT list_types('" + name + "'), v FROM " + name}
}

// generateOverloads defines one overload in each of two schemas, and calls them.
func (g *bindingGenerator) generateOverloads() (statements []string) {
	name := g.newName("overloaded")
	for _, schema := range []string{"tenant", "public"} {
		argumentType := g.choose("numeric", "price", "cents", "float8", "int")
		arguments := g.choose(argumentType, argumentType, argumentType+", int DEFAULT 0", "VARIADIC "+argumentType+"[]")
		statements = append(statements, fmt.Sprintf("CREATE FUNCTION %s.%s(%s) RETURNS text RETURN '%[1]s'", schema, name, arguments))
	}
	for range 3 {
		statements = append(statements, "SELECT "+name+"("+g.choose(g.generateColumn(), g.generateColumn(), "'1'")+") FROM items WHERE id = 1")
	}
	return statements
}

// generateVariableConflict uses a name that is a variable and a column.
func (g *bindingGenerator) generateVariableConflict() []string {
	name := g.newName("conflicting")
	query := g.choose("SELECT count(*) FROM items GROUP BY id", "SELECT id FROM items a, items b", "SELECT items.* FROM items", "SELECT missing + id FROM items")
	return []string{
		fmt.Sprintf("CREATE FUNCTION %s(id int, items pair) RETURNS SETOF text LANGUAGE plpgsql AS $$ #variable_conflict %s BEGIN "+
			"CREATE TEMP TABLE result ON COMMIT DROP AS %s; RETURN QUERY SELECT result::text FROM result; END $$", name, g.choose("error", "use_variable", "use_column"), query),
		"SELECT " + name + "(7, (8, 9))",
	}
}

// generateVolatileQuery has results that do not depend on the values of random.
func (g *bindingGenerator) generateVolatileQuery() []string {
	query := "SELECT (SELECT i.id FROM items i WHERE i.id = w.id " + g.choose("ORDER BY random() LIMIT 1", "FOR SHARE", "AND random() >= 0") + ") AS v FROM w"
	for range g.IntN(3) {
		query = strings.Replace(g.choose("SELECT * FROM (?) s", "SELECT unnest(ARRAY(?)) AS v", "WITH inner_query AS (?) TABLE inner_query"), "?", query, 1)
	}
	shuffle := g.choose("array_agg(n ORDER BY random())", "array_agg(n) FILTER (WHERE random() < 0.5)", "array_agg(random())")
	return []string{g.choose(
		"WITH w AS "+g.choose("", "MATERIALIZED ")+"(TABLE items) SELECT * FROM ("+query+") s",
		"SELECT "+shuffle+" = "+shuffle+" FROM generate_series(1, 100) n",
		"SELECT bool_and(a = b) FROM (SELECT row_number() OVER w AS a, rank() OVER (ORDER BY -n) AS r, count(*) OVER w AS b FROM generate_series(1, 30) n "+
			"WINDOW w AS (ORDER BY "+g.choose("n / 10", "random()", "n / 10, random()")+" ROWS UNBOUNDED PRECEDING)) s",
	)}
}

func TestGeneratedBindingsMatchPostgres(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		reference, c, g := connectPostgres(t), newClient(t, sql.Options{}), &bindingGenerator{generator: newGenerator(seed)}
		statements := append([]string(nil), bindingSchema...)
		for range 40 {
			for _, generate := range []func() []string{
				g.generateList, g.generateRowComparison, g.generateDerivedTable, g.generateOverloads, g.generateVariableConflict, g.generateVolatileQuery,
			} {
				statements = append(statements, generate()...)
			}
		}
		for index, text := range statements {
			require.Equal(t, reference.run(text).format(text), c.run(text).format(text), "%s\nafter %q", text, statements[max(0, index-4):index])
		}
	})
}
