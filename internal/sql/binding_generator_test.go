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
	"CREATE VIEW labeled AS SELECT id, exact, exact * 2 AS doubled, 'item' AS kind FROM items",
	"CREATE FUNCTION count_call() RETURNS text LANGUAGE sql AS $$ SELECT set_config('app.calls', (current_setting('app.calls')::int + 1)::text, false) $$",
	"SELECT set_config('app.calls', '0', false)",
	"CREATE FUNCTION get_step() RETURNS text STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN current_setting('app.step'); END $$",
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

// generateGrouping uses the columns and whole rows of a table, a view and a subquery, with or without their keys.
func (g *bindingGenerator) generateGrouping() []string {
	source := g.choose("labeled", "(TABLE labeled)", "(SELECT *, 1 AS doubled, 'item' AS kind FROM items)", "(TABLE labeled OFFSET 0)")
	generateItem := func() string { return g.choose("r.id", "exact", "doubled", "kind", "r") }
	if g.IntN(4) == 0 {
		source, generateItem = "items", func() string { return g.choose("r.id", "exact", "missing", "r") }
	}
	output := fmt.Sprintf(g.choose("%s", "%s", "(SELECT %s)", "ARRAY[%s]"), generateItem())
	return []string{"SELECT " + output + "::text, count(*) FROM " + source + " r GROUP BY " + g.repeat(1, 3, ", ", generateItem)}
}

// generateSettingChange returns a statement that changes what the results of generateSessionValue read. step is an integer expression.
func generateSettingChange(step string) string {
	return fmt.Sprintf("set_config('app.step', (%s)::text, false), set_config('timezone', 'Etc/GMT-' || %[1]s %% 12 + 1, false), "+
		"set_config('intervalstyle', (ARRAY['postgres', 'iso_8601'])[%[1]s %% 2 + 1], false)", step)
}

// generateSessionValue returns a text that depends on a setting, and on the column n.
func (g *bindingGenerator) generateSessionValue() string {
	return g.choose("current_setting('app.step')", "get_step()", "(timestamptz '2030-01-01Z' + n * interval '1 day')::text", "(n * interval '1 day')::text")
}

// generateCachedPlans repeats one text under other settings.
func (g *bindingGenerator) generateCachedPlans() (statements []string) {
	value := g.choose(g.generateSessionValue(), "interval '1 day'::text", "timestamptz '2030-01-01Z'::date::text", "extract(epoch FROM timestamptz '2030-01-01')::text")
	for range 2 {
		statements = append(statements, "SELECT "+generateSettingChange(fmt.Sprint(g.IntN(12))), "SELECT "+value+" FROM generate_series(1, 2) n")
	}
	return statements
}

// generateRoutineCursor reads a query through a loop or a cursor, while its routine changes the settings.
func (g *bindingGenerator) generateRoutineCursor() []string {
	name, isLoop := g.newName("fetching"), g.IntN(3) > 0
	value, order := g.generateSessionValue(), g.choose("", "", " ORDER BY -n")
	if isLoop && g.IntN(3) == 0 {
		value = "count_call()"
	} else if g.IntN(4) == 0 {
		value = g.choose("(100 / (n - 3))::text", "(100 / (n - 15))::text")
	}
	query := "SELECT " + value + " AS v FROM generate_series(1, 70) n" + order
	body := fmt.Sprintf("step := step + 1; result := result || ' ' || r.v; PERFORM count_call(), %s; EXIT WHEN step = %s;", generateSettingChange("step"), g.choose("2", "12", "65"))
	loop := "OPEN c; PERFORM " + generateSettingChange("5") + "; LOOP FETCH c INTO r; EXIT WHEN NOT FOUND; "
	if isLoop {
		loop = "FOR r IN " + g.choose("c", query, "EXECUTE $q$"+query+"$q$") + " LOOP "
	}
	return []string{
		fmt.Sprintf("CREATE FUNCTION %s() RETURNS text LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR %s; r record; step int := 0; result text := ''; BEGIN "+
			"PERFORM %s; %s%s END LOOP; RETURN result; EXCEPTION WHEN division_by_zero THEN RETURN result || ' error'; END $$", name, query, generateSettingChange("0"), loop, body),
		"SELECT " + name + "()",
	}
}

func TestGeneratedBindingsMatchPostgres(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		reference, c, g := connectPostgres(t), newClient(t, sql.Options{}), &bindingGenerator{generator: newGenerator(seed)}
		statements := append([]string(nil), bindingSchema...)
		for range 40 {
			for _, generate := range []func() []string{
				g.generateList, g.generateRowComparison, g.generateDerivedTable, g.generateOverloads, g.generateVariableConflict, g.generateVolatileQuery,
				g.generateGrouping, g.generateCachedPlans, g.generateRoutineCursor,
			} {
				statements = append(statements, generate()...)
			}
		}
		for index, text := range statements {
			require.Equal(t, reference.run(text).format(text), c.run(text).format(text), "%s\nafter %q", text, statements[max(0, index-4):index])
		}
	})
}
