package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"spate/internal/sim"
)

// queryGenerator generates queries over one relation, and routines that read them, whose side effects no plan of PostgreSQL changes.
type queryGenerator struct {
	chooser
	siteCount int
	// outerColumn is a column of an enclosing query, or a constant.
	outerColumn string
}

func (d *queryGenerator) drawArguments(argument string) string {
	d.siteCount++
	return fmt.Sprintf("(%d, %s)", d.siteCount, argument)
}

// drawEffect returns an integer expression with a side effect. Its value depends only on argument.
func (d *queryGenerator) drawEffect(argument string) string {
	call := "write_value" + d.drawArguments(argument)
	return d.choose(call, "(nextval('numbers') * 0 + "+argument+")::int", "pg_try_advisory_xact_lock("+argument+")::int", "CASE WHEN "+argument+" > 2 THEN "+call+" END")
}

// drawNestedEffect is drawEffect that may return a subquery, which PostgreSQL would evaluate before a sort if its plan has one.
func (d *queryGenerator) drawNestedEffect(argument string) string {
	return d.choose(d.drawEffect(argument), "(SELECT "+d.drawEffect(d.choose(argument, d.outerColumn))+")",
		"(SELECT b FROM t1 WHERE t1.id = "+argument+" FOR UPDATE)", "(EXISTS (SELECT FROM write_set"+d.drawArguments(argument)+"))::int",
		"(EXISTS (SELECT FROM t1 WHERE t1.id > "+argument+" ORDER BY id FOR UPDATE))::int")
}

func (d *queryGenerator) drawWhere() string {
	conditions := []string{d.outerColumn + " > 0"} // PostgreSQL may reuse the rows of a query that reads no outer row.
	for _, column := range []string{"s.id", "s.b", d.outerColumn} {
		if d.isOneIn(3) {
			comparison := column + d.drawOperator() + d.drawConstant()
			conditions = append(conditions, d.choose(comparison, comparison, d.drawOneTimeFilter()))
		}
	}
	return " WHERE " + joinConditions(conditions)
}

// drawQuery returns a query with two integer columns, in a total order.
func (d *queryGenerator) drawQuery() string {
	source := " FROM t0 s" + d.drawWhere()
	order := " ORDER BY " + d.choose("s.id", "s.id DESC", "s.b, s.id", "s.a DESC, s.id")
	limit := d.choose("", " LIMIT "+d.drawConstant(), " LIMIT 2 OFFSET "+d.drawConstant(), " LIMIT 12", " LIMIT 0")
	switch d.drawInteger(0, 7) {
	case 0:
		return "SELECT s.id, " + d.drawEffect("s.id") + source + order + limit
	case 1:
		return "SELECT s.id, s.b" + source + order + limit + d.choose(" FOR UPDATE", " FOR UPDATE SKIP LOCKED", " FOR SHARE", " FOR NO KEY UPDATE NOWAIT")
	case 2:
		return "SELECT s.id, " + d.choose("(write_set"+d.drawArguments("s.id")+").b", "generate_series(1, "+d.drawEffect("s.id")+")") + source + order + limit
	case 3: // The sort key is computed, so that PostgreSQL aggregates all groups.
		return "SELECT s.b, sum(s.id + " + d.drawNestedEffect("s.id") + ")::int" + source + " GROUP BY s.b HAVING " +
			d.choose("s.b", "count(*)", d.outerColumn, "count(*) > 1 AND s.b") + d.drawOperator() + d.drawConstant() + " ORDER BY s.b + 0 * count(*)" + limit
	case 4:
		outerOrder := ""
		if d.isOneIn(2) {
			order, outerOrder = " ORDER BY s.id DESC", " ORDER BY 1"+d.choose(" DESC", "")
		}
		return "WITH w AS (SELECT s.id, " + d.drawEffect("s.id") + source + order + ") SELECT * FROM w" + outerOrder + limit
	case 5:
		return d.drawFilteredSubquery(source)
	case 6:
		return "SELECT s.id, " + d.drawNestedEffect("s.id") + " FROM (SELECT *" + source + order + limit + " FOR UPDATE) s"
	}
	return "SELECT s.id, " + d.drawNestedEffect("s.id") + " FROM (SELECT * FROM (" + d.drawQuery() + ") s OFFSET 0) s (id, b) WHERE s.b IS DISTINCT FROM s.id" + limit
}

// drawFilteredSubquery is drawQuery for a condition that applies inside a subquery, before its calls.
func (d *queryGenerator) drawFilteredSubquery(source string) string {
	comparison := d.drawOperator() + d.drawConstant()
	condition := d.choose("q.key"+comparison, "q.key % 3"+comparison, "q.key IN (1, 3)")
	subquery := d.choose(
		"SELECT s.id, (write_set"+d.drawArguments("s.id")+").b"+source+" ORDER BY s.id",
		"SELECT s.id, (row_number() OVER (PARTITION BY s.id))::int + "+d.drawEffect("s.id")+source+" ORDER BY s.id",
		"SELECT DISTINCT ON (s.id) s.id, "+d.drawEffect("s.id")+source+" ORDER BY s.id",
	)
	if d.isOneIn(2) {
		condition = d.choose(condition, "q.key"+comparison+" + (clock_timestamp() IS NULL)::int", "(pg_try_advisory_xact_lock(q.key) = (q.key"+comparison+"))")
		subquery = d.choose(
			"SELECT s.id, "+d.drawEffect("s.id")+source+" ORDER BY s.id",
			"(SELECT s.id, "+d.drawEffect("s.id")+source+" ORDER BY s.id) UNION ALL (SELECT id, b FROM t2 ORDER BY id LIMIT 2)",
			"SELECT min(s.id), write_value"+d.drawArguments("s.b")+source+" GROUP BY s.b ORDER BY 1",
			"SELECT s.id, max("+d.drawEffect("s.b")+")"+source+" GROUP BY s.id HAVING count(*) > 0",
		)
	}
	return "SELECT * FROM (" + subquery + ") q (key, value) WHERE " + condition + " ORDER BY key + 0, value + 0"
}

// drawEffectStatements returns statements that must run in a row.
func drawEffectStatements(t *rapid.T) []string {
	d := &queryGenerator{chooser: chooser{t}, outerColumn: "2"}
	var body string
	switch d.drawInteger(0, 4) {
	case 0:
		return []string{d.drawQuery()}
	case 1:
		query := d.drawQuery()
		body = "FOR x, y IN " + d.choose(query, "EXECUTE $q$"+query+"$q$") + " LOOP INSERT INTO results VALUES (x || ' ' || y); " +
			d.choose("", "UPDATE t0 SET b = b + 1 WHERE id = x + 1;", "DELETE FROM t0 WHERE id % 3 = 0;", "INSERT INTO t0 VALUES (x + 20, 1, 3) ON CONFLICT DO NOTHING;",
				"BEGIN PERFORM write_value(0, x), 1 / y; EXCEPTION WHEN division_by_zero THEN NULL; END;") +
			" row_count := row_count + 1; " + d.choose("", "EXIT;", "EXIT WHEN row_count = 11;", "IF y = 2 THEN RETURN x; END IF;") + " END LOOP;"
	case 2:
		d.outerColumn = "n"
		return []string{"SELECT n, (SELECT sum(q.id + q.b) FROM (" + d.drawQuery() + ") q (id, b)) FROM unnest(ARRAY[1, 2, 2]) n"}
	case 3:
		query := d.drawQuery()
		body = d.choose(query, "EXECUTE $q$"+query+"$q$") + d.choose(" INTO", " INTO", " INTO STRICT") + " x, y;"
	default:
		return []string{"CREATE FUNCTION read_rows(OUT x int, OUT y int) LANGUAGE sql AS $$" + d.drawQuery() + "$$", "SELECT read_rows()::text"}
	}
	return []string{
		"CREATE FUNCTION read_rows() RETURNS int LANGUAGE plpgsql AS $$ DECLARE x int; y int; row_count int := 0; BEGIN " + body + " RETURN x + found::int; END $$",
		"SELECT read_rows()",
	}
}

// observeEffects returns the results of statements, their writes, and the locks that another session then sees.
func observeEffects(db transactor, statements []string) (observations []string) {
	observe := func(run func(string) outcome, texts ...string) bool {
		for _, text := range texts {
			result := run(text)
			if observations = append(observations, strings.Join(result.format(text), "; ")); result.err != nil {
				return false
			}
		}
		return true
	}
	runOutside := func(text string) outcome { return db.run(text) }
	db.run("SELECT setval('numbers', 1)")
	db.runAndRollBack(func(run func(string) outcome) {
		if observe(run, statements...) {
			observe(run, "SELECT site, argument FROM calls", "TABLE results", "SELECT nextval('numbers')")
			observe(runOutside, "SELECT id AS unlocked_in_t0 FROM t0 FOR UPDATE SKIP LOCKED", "SELECT id AS unlocked_in_t1 FROM t1 FOR UPDATE SKIP LOCKED",
				"SELECT locked_key FROM generate_series(0, 16) locked_key WHERE NOT pg_try_advisory_xact_lock(locked_key)")
		}
	})
	return observations
}

// startClusterObserver returns observeEffects for a simulated cluster, since the in-memory database has no row locks. The cluster has a
// goroutine of its own, because rapid and PostgreSQL need real time.
func startClusterObserver(t *testing.T, seed uint64) func(statements []string) []string {
	requests, responses := make(chan []string, 1), make(chan []string)
	go func() {
		defer close(responses)
		runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
			loadCallSchema(t, seed, c)
			for statements := range requests {
				responses <- observeEffects(c, statements)
			}
		})
	}()
	t.Cleanup(func() {
		close(requests)
		<-responses
	})
	return func(statements []string) []string {
		select {
		case requests <- statements:
		case <-responses: // The cluster has failed.
		}
		return <-responses
	}
}

func TestGeneratedQueryCallsMatchPostgres(t *testing.T) {
	checkEachSeed(t, func(t *testing.T, seed uint64) func(*rapid.T) {
		reference := connectPostgresPair(t)
		loadCallSchema(t, seed, reference)
		observeCluster := startClusterObserver(t, seed)
		return func(t *rapid.T) {
			statements := drawEffectStatements(t)
			expected := observeEffects(reference, statements)
			require.NotContains(t, expected[len(expected)-1], "error 42", statements)
			require.Equal(t, expected, observeCluster(statements), statements)
		}
	})
}
