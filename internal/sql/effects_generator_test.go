package sql_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/sim"
	"spate/internal/sql"
)

// effectsGenerator produces statements whose results show how often, in which order and on which rows their parts run: they
// call routines with side effects, fail halfway and cascade. Each has an order of rows that no plan can change.
type effectsGenerator struct {
	*generator
	lastID int
}

func (g *effectsGenerator) generateNumber(limit int) string { return strconv.Itoa(1 + g.IntN(limit)) }

// generateID ascends, so that the order of keys is PostgreSQL's physical order. The steps cross shards.
func (g *effectsGenerator) generateID() string {
	g.lastID += 1 + g.IntN(50_000)
	return strconv.Itoa(g.lastID)
}

func (g *effectsGenerator) generateSchema() []string {
	chooseAction := func() string { return g.choose("CASCADE", "CASCADE", "CASCADE", "SET NULL", "NO ACTION") }
	statements := []string{
		"CREATE SEQUENCE calls",
		"CREATE DOMAIN amount AS numeric(6, 1) CHECK (VALUE < 8)",
		"CREATE TABLE sections (id int PRIMARY KEY, number int UNIQUE, available int CHECK (available >= 0))",
		"CREATE TABLE orders (id bigserial PRIMARY KEY, rank int, price amount, section int REFERENCES sections (number) ON UPDATE " +
			chooseAction() + " ON DELETE " + chooseAction() + g.choose("", " DEFERRABLE INITIALLY DEFERRED") + ")",
		"CREATE TABLE audit (entry text)",
		"CREATE FUNCTION count_orders(int) RETURNS int LANGUAGE sql AS 'SELECT count(*) FROM orders WHERE section = $1'",
		"CREATE FUNCTION count_stable(int) RETURNS int LANGUAGE sql STABLE AS 'SELECT count(*) FROM orders WHERE section = $1'",
		"CREATE FUNCTION count_wrapped(int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN count_orders($1); END'",
		"CREATE FUNCTION restock(int) RETURNS int LANGUAGE sql AS 'UPDATE sections SET available = available + 3 WHERE id = $1; SELECT 1'",
		"CREATE FUNCTION restock_wrapped(int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN restock($1); END'",
		"CREATE FUNCTION discount(amount) RETURNS amount LANGUAGE plpgsql AS 'BEGIN RETURN $1 * 0.93; END'",
		"CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN coalesce(new, old); END'",
		"CREATE FUNCTION audit_section() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (tg_op || count_orders(old.number)); RETURN NULL; END'",
	}
	for _, optional := range []string{
		"CREATE INDEX ON orders (section)",
		"CREATE INDEX ON orders (rank)",
		"ALTER TABLE orders ALTER rank SET DEFAULT " + g.generateCount("1"),
		"ALTER TABLE orders ADD CHECK (" + g.generateCount("section") + " < 4)",
		"CREATE TRIGGER keep_row BEFORE UPDATE OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION keep_row()",
		"CREATE TRIGGER " + g.choose("audit", `"Audit"`) + " AFTER DELETE ON sections FOR EACH ROW EXECUTE FUNCTION audit_section()",
	} {
		if !g.isOneIn(3) {
			statements = append(statements, optional)
		}
	}
	return statements
}

func (g *effectsGenerator) generateCount(argument string) string {
	return g.choose("count_orders(", "count_stable(", "count_wrapped(") + argument + ")"
}

func (g *effectsGenerator) generateInsert() string {
	return "INSERT INTO orders (section, price, id) VALUES " + g.repeat(1, 3, ", ", func() string {
		return fmt.Sprintf("(%s, %s(%s.26), %s)", g.generateNumber(4), g.choose("", "discount"), g.generateNumber(8), g.generateID())
	}) + g.choose("", " ON CONFLICT DO NOTHING")
}

// generateChanges returns statements that must run in a row.
func (g *effectsGenerator) generateChanges() []string {
	byID := " WHERE id = " + g.generateNumber(5)
	if g.isOneIn(8) { // The highest number comes first, so that it can move up.
		return []string{
			"TRUNCATE sections, orders", "INSERT INTO sections SELECT g, 5 - g, 5 FROM generate_series(1, 4) g", g.generateInsert(), g.generateInsert(),
			"UPDATE sections SET number = number + " + g.choose("0", "1"),
		}
	}
	return []string{g.choose(
		g.generateInsert(),
		"WITH added AS ("+g.generateInsert()+" RETURNING id) UPDATE sections SET available = available - "+
			g.choose("(SELECT count(*) FROM added)"+byID, "1"+byID+" AND available >= (SELECT count(*) FROM added)"),
		"UPDATE sections SET available = available + "+g.choose("restock(", "restock_wrapped(")+"id % "+g.generateNumber(5)+")"+byID,
		"UPDATE sections SET available = (available + "+g.choose("1", "32765")+")::"+g.choose("int2", "int4", "int8")+byID,
		"UPDATE sections SET number = "+g.generateNumber(6)+byID,
		"DELETE FROM sections"+byID,
		"UPDATE orders SET rank = rank + 1 WHERE (rank, id) IN (SELECT rank, id FROM orders ORDER BY id LIMIT 1)",
		"INSERT INTO orders (rank, id) SELECT nextval('calls'), currval('calls') * 0 + "+g.generateID()+" FROM sections"+byID,
	)}
}

func (g *effectsGenerator) generateQuery() string {
	const rows = " FROM generate_series(1, 6) g"
	value := g.choose("nextval('calls')", "60 / (g - "+g.generateNumber(6)+")", "g * 2")
	condition, limit := "g % "+g.generateNumber(3)+" = 0", " LIMIT "+g.generateNumber(4)
	widen := func() string { return "(g" + g.choose("", "::int8", "::numeric") + ")" }
	key := g.choose("g / 2", "(SELECT g % 3)", "g IN (SELECT id FROM sections)", "generate_series(1, g / 3)")
	aggregate := g.choose("sum", "max", "avg")
	return g.choose(
		"WITH w AS MATERIALIZED (SELECT "+value+rows+") (TABLE w"+limit+")"+g.choose("", " UNION ALL (TABLE w LIMIT 2)"),
		"SELECT * FROM (SELECT g, nextval('calls')"+rows+g.choose("", limit, " OFFSET 2")+") s WHERE "+condition,
		"SELECT "+g.choose("sum("+value+") FILTER (WHERE "+condition+")", "lag("+value+")", "lead("+value+", 2)")+" OVER (ORDER BY g)"+rows,
		"SELECT "+aggregate+widen()+" / 4, "+aggregate+widen()+" / 4"+rows,
		"SELECT "+key+", ("+key+")::text, count(*)"+rows+" GROUP BY "+g.choose("1", key),
		"SELECT number FROM (SELECT "+g.choose("id / 2", "id / 2 + number")+" AS key, number FROM sections) s GROUP BY key"+g.choose("", ", number"),
		"SELECT json_agg(r) FROM "+g.choose(`jsonb_each('{"a": 1}') r (name)`, `jsonb_to_record('{"price": `+g.generateNumber(12)+`.26}') r (price amount)`),
	)
}

func compareEffects(t *testing.T, reference, c database, seed uint64) {
	g := &effectsGenerator{generator: &generator{Rand: rand.New(rand.NewPCG(seed, 0))}}
	statements := g.generateSchema()
	for range 150 {
		statements = append(append(statements, g.generateChanges()...), g.generateQuery(),
			"SELECT s::text FROM sections s UNION ALL SELECT o::text FROM orders o UNION ALL TABLE audit")
	}
	for _, text := range statements {
		t.Log(text)
		require.Equal(t, reference.run(text).format(text), c.run(text).format(text), text)
	}
}

func TestGeneratedEffectsMatchPostgres(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		compareEffects(t, connectPostgres(t), newClient(t, sql.Options{}), seed)
	})
}

// The reference is the engine over the in-memory database, whose savepoints are far simpler.
func TestGeneratedEffectsOnCluster(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) { compareEffects(t, newClient(t, sql.Options{}), c, seed) })
	})
}
