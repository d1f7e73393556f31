package proxy_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPreparedStatementKeepsDomainOfParameterAfterTypeChange(t *testing.T) {
	assertTranscript(t, "CREATE DOMAIN minutes AS interval minute; CREATE TABLE holds (id int, duration minutes)",
		`> P s insert into holds values ($1, $2) returning duration::text | S
< ParseComplete Ready[I]
> Q alter table holds alter id type bigint
< Done[ALTER TABLE] Ready[I]
> B - s 1 15 | E - | S
< BindComplete ["00:15:00"] Done[INSERT 0 1] Ready[I]
`)
}

func TestBoundParameterDoesNotFollowChangeOfItsType(t *testing.T) {
	const inserted = "Done[INSERT 0 1] Ready[T]"
	const swap = "alter type state rename value 'held' to 'reserved'; alter type state rename value 'sold' to 'held'"
	for _, test := range []struct{ parameterType, value, change, tags, expected string }{
		{"state", "held", swap, "Done[ALTER TYPE] Done[ALTER TYPE]", `["reserved"] ` + inserted},
		{"state[]", "{held,NULL,sold}", swap, "Done[ALTER TYPE] Done[ALTER TYPE]", `["{reserved,NULL,held}"] ` + inserted},
		{"pair", "(1,2)", "alter type pair drop attribute a, add attribute c int", "Done[ALTER TYPE]", "ERROR[0A000] Ready[E]"},
		{"state", "held", "alter type state add value 'free' before 'held'", "Done[ALTER TYPE]", `["held"] ` + inserted},
		{"state", "held", "alter type state rename value 'held' to 'paid'", "Done[ALTER TYPE]", `["paid"] ` + inserted},
		{"entry", "(held,now)", swap, "Done[ALTER TYPE] Done[ALTER TYPE]", "ERROR[0A000] Ready[E]"},
		{"entry is null", "(held,now)", "do 'begin perform pg_sleep(0.1); end'", "Done[DO]", `["false"] ` + inserted},
		{"pair", "(1,2)", "alter type pair rename attribute a to c", "Done[ALTER TYPE]", `["(1,2)"] ` + inserted},
	} {
		assertTranscript(t, "CREATE TYPE state AS ENUM ('held', 'sold'); CREATE TYPE pair AS (a int, b int); CREATE TYPE entry AS (state state, at timestamptz); CREATE TABLE log (entry text)", fmt.Sprintf(`> Q begin
< Done[BEGIN] Ready[T]
> P - insert into log values (($1::%s)::text) returning entry | B p - %s | S
< ParseComplete BindComplete Ready[T]
> Q %s
< %s Ready[T]
> E p | S
< %s
`, test.parameterType, test.value, test.change, test.tags, test.expected))
	}
}

func TestBoundEnumParametersKeepTheirPositions(t *testing.T) {
	assertTranscript(t, "CREATE TYPE state AS ENUM ('held', 'sold'); CREATE TABLE seats (a state, b int, c state, d state)", `> Q begin
< Done[BEGIN] Ready[T]
> P - insert into seats values ($1, $2, $3, $4) returning seats::text | B p - sold 7 sold held | S
< ParseComplete BindComplete Ready[T]
> E p | S
< ["(sold,7,sold,held)"] Done[INSERT 0 1] Ready[T]
`)
}

const createPositiveDomain = "CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TABLE seats (price positive, prices positive[])"

func TestDomainParameterFailsAtBind(t *testing.T) {
	assertTranscript(t, createPositiveDomain, `> P - select $1::positive | B - - 0 | S | B - - 0 | E - | S
< ParseComplete ERROR[23514] Ready[I] ERROR[23514] Ready[I]
`)
}

// The outcomes are those of PostgreSQL 18.
func TestParameterIsCheckedOnlyIfItTakesTheDomain(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, createPositiveDomain)
		run := func(statement string) error {
			return conn.PgConn().ExecParams(t.Context(), statement, [][]byte{[]byte("-1")}, nil, nil, nil).Read().Err
		}
		for _, statement := range []string{"UPDATE seats SET price = $1", "UPDATE seats SET prices[1] = $1", "SELECT array_append(prices, $1) FROM seats"} {
			requireCode(t, "23514", run(statement))
		}
		for _, expression := range []string{
			"price = $1", "price > $1", "price IN ($1, 2)", "price BETWEEN $1 AND 5", "$1 = ANY (prices)", "coalesce(price, $1)", "nullif(price, $1)",
			"price + $1", "price IS DISTINCT FROM $1", "CASE price WHEN $1 THEN 1 END", "ARRAY[price, $1]", "$1 IN (SELECT price FROM seats)",
		} {
			assert.NoError(t, run("SELECT "+expression+" FROM seats"), expression)
		}
	})
}

func TestDeclaredDomainOfParameterIsDescribed(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, createPositiveDomain)
		declared := []uint32{uint32(queryInteger(t, conn, "SELECT 'positive'::regtype::int8")), uint32(queryInteger(t, conn, "SELECT 'positive[]'::regtype::int8"))}
		description, err := conn.PgConn().Prepare(t.Context(), "insert", "INSERT INTO seats VALUES ($1, $2)", declared)
		require.NoError(t, err)
		assert.Equal(t, declared, description.ParamOIDs)
		insert := func(prices string) error {
			return conn.PgConn().ExecPrepared(t.Context(), "insert", [][]byte{[]byte("1"), []byte(prices)}, nil, nil).Read().Err
		}
		require.NoError(t, insert("{2}"))
		execute(t, conn, "ALTER TABLE seats ADD note text")
		require.NoError(t, insert("{3}"))
		requireCode(t, "23514", insert("{0}"))
	})
}

func TestComparisonWithDomainOverEnumAcceptsEveryLabel(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, `CREATE TYPE state AS ENUM ('new', 'legacy'); CREATE DOMAIN order_state AS state NOT NULL;
			CREATE TABLE orders (id int PRIMARY KEY, state order_state); CREATE INDEX ON orders (id) WHERE state <> 'legacy';
			INSERT INTO orders VALUES (1, 'legacy')`)
		execute(t, conn, "ALTER DOMAIN order_state ADD CHECK (VALUE <> 'legacy') NOT VALID")
		execute(t, conn, "INSERT INTO orders VALUES (2, 'new')")
		for _, condition := range []string{"state = $1", "$1 <= state", "state IN ($1)", "state BETWEEN $1 AND $1", "CASE state WHEN $1 THEN true END", "(state, id) = ($1, 1)"} {
			query := "SELECT count(*) FROM orders WHERE " + condition
			assert.EqualValues(t, 1, queryInteger(t, conn, strings.ReplaceAll(query, "$1", "'legacy'")), condition)
			for expected, label := range map[string][]byte{"1": []byte("legacy"), "0": nil} {
				result := conn.PgConn().ExecParams(t.Context(), query, [][]byte{label}, nil, nil, nil).Read()
				require.NoError(t, result.Err, condition)
				assert.Equal(t, expected, string(result.Rows[0][0]), condition)
			}
		}
	})
}

// The outcomes are those of PostgreSQL 18.
func TestVolatileDomainCheckRunsOnce(t *testing.T) {
	for _, check := range []string{"nextval('calls') > 0", "count_call()"} {
		runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
			conn := p.connect(t)
			execute(t, conn, `CREATE SEQUENCE calls; CREATE FUNCTION count_call() RETURNS bool LANGUAGE sql AS $$SELECT nextval('calls') > 0$$;
				CREATE DOMAIN counted AS int CHECK (`+check+`); CREATE TABLE items (value counted);
				CREATE FUNCTION accept(counted) RETURNS int LANGUAGE sql AS 'SELECT 1'`)
			getCallCount := func() int { return int(queryInteger(t, conn, "SELECT currval('calls')")) }
			for index, statement := range []string{"INSERT INTO items VALUES ($1)", "SELECT accept($1)", "SELECT lag(value, 1, $1) OVER () FROM (TABLE items LIMIT 1) s"} {
				require.NoError(t, conn.PgConn().ExecParams(t.Context(), statement, [][]byte{[]byte("1")}, nil, nil, nil).Read().Err)
				require.Equal(t, 2*index+1, getCallCount(), "parameter of %s", statement)
				execute(t, conn, strings.ReplaceAll(statement, "$1", "'1'"))
				require.Equal(t, 2*index+2, getCallCount(), "literal of %s", statement)
			}
		})
	}
}

const createVolatileDomain = `CREATE FUNCTION is_positive(int) RETURNS bool VOLATILE LANGUAGE plpgsql AS 'BEGIN RETURN $1 > 0; END';
	CREATE DOMAIN positive AS int CHECK (is_positive(VALUE)); CREATE TABLE seats (price positive, prices positive[])`

func TestCreateTableAsChecksDomainOfParameter(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, createVolatileDomain+"; INSERT INTO seats VALUES (1, '{1}')")
		for _, statement := range []string{
			"CREATE TABLE copied AS SELECT lag(price, 1, $1) OVER () FROM seats",
			"CREATE TABLE copied AS SELECT array_append(prices, $1) FROM seats",
			"SELECT array_append(prices, $1) INTO copied FROM seats",
		} {
			createTable := func(value string) error {
				return conn.PgConn().ExecParams(t.Context(), statement, [][]byte{[]byte(value)}, nil, nil, nil).Read().Err
			}
			requireCode(t, "23514", createTable("-1"))
			require.NoError(t, createTable("1"), statement)
			execute(t, conn, "DROP TABLE copied")
		}
	})
}

func TestExecuteChecksInferredDomainOfArgument(t *testing.T) {
	for _, setup := range []string{createPositiveDomain, createVolatileDomain} {
		runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
			conn := p.connect(t)
			execute(t, conn, setup+"; INSERT INTO seats VALUES (1, '{1}')")
			for _, expression := range []string{"lag(price, 1, $1) OVER ()", "array_append(prices, $1)", "array_replace(prices, price, $1)"} {
				execute(t, conn, "PREPARE p AS SELECT ("+expression+")::text FROM seats")
				requireCode(t, "23514", conn.PgConn().Exec(t.Context(), "EXECUTE p (-1)").Close())
				execute(t, conn, "EXECUTE p (1); DEALLOCATE p")
			}
		})
	}
}

// The outcomes are those of PostgreSQL 18.
func TestVolatileDomainOfParameterIsCheckedWithoutEvaluation(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, createVolatileDomain+"; INSERT INTO seats VALUES (1, '{1}')")
		for _, statement := range []string{
			"SELECT CASE WHEN price = 0 THEN $1::positive END, array_append(prices, $1)::text FROM seats",
			"SELECT $1::positive FROM seats WHERE price = 0",
			"UPDATE seats SET price = $1 WHERE price = 0",
		} {
			execute(t, conn, "PREPARE p AS "+statement)
			requireCode(t, "23514", conn.PgConn().ExecParams(t.Context(), statement, [][]byte{[]byte("-1")}, nil, nil, nil).Read().Err)
			requireCode(t, "23514", conn.PgConn().Exec(t.Context(), "EXECUTE p (-1)").Close())
			require.NoError(t, conn.PgConn().ExecParams(t.Context(), statement, [][]byte{[]byte("1")}, nil, nil, nil).Read().Err)
			execute(t, conn, "EXECUTE p (1); DEALLOCATE p")
		}
	})
}

// createFreshDomain creates a domain whose check accepts each value once.
const createFreshDomain = `CREATE TABLE used (code int PRIMARY KEY);
	CREATE FUNCTION use_code(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN INSERT INTO used VALUES ($1) ON CONFLICT DO NOTHING; RETURN FOUND; END';
	CREATE DOMAIN fresh AS int CHECK (use_code(VALUE)); CREATE TABLE tickets (code fresh)`

// The outcomes are those of PostgreSQL 18.
func TestCheckOfParameterReplacesNoCheckOfAnotherValue(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, createFreshDomain+`;
			CREATE FUNCTION convert_code(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1::fresh; END'`)
		run := func(statement string, values ...[]byte) error {
			return conn.PgConn().ExecParams(t.Context(), statement, values, nil, nil, nil).Read().Err
		}
		requireCode(t, "23514", run("INSERT INTO tickets VALUES ($1), (1)", []byte("1")))
		requireCode(t, "23514", run("INSERT INTO tickets VALUES ($1), ($2)", []byte("1"), []byte("1")))
		requireCode(t, "23514", run("SELECT CASE WHEN random() < 0 THEN $1::fresh END, convert_code(1)", []byte("1")))
		require.NoError(t, run("INSERT INTO tickets VALUES (3), ($2), ($1)", []byte("1"), []byte("2")))
		require.NoError(t, run("SELECT $1::fresh FROM tickets WHERE code = 0", []byte("4")))
		assert.Equal(t, "1,2,3,4", queryText(t, conn, "SELECT string_agg(code::text, ',' ORDER BY code) FROM used"))
	})
}

// The outcomes are those of PostgreSQL 18.
func TestEqualValueBesideParameterIsChecked(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, createFreshDomain+"; CREATE TABLE carts (codes fresh[]); INSERT INTO carts VALUES (NULL)")
		for _, test := range []struct{ statement, value string }{
			{"INSERT INTO tickets SELECT 21 FROM carts WHERE array_append(codes, $1) IS NOT NULL", "21"},
			{"INSERT INTO carts SELECT '{22}' FROM carts WHERE coalesce($1, codes) IS NOT NULL", "{22}"},
			{"CREATE TABLE copied AS SELECT $1::fresh WHERE false UNION ALL SELECT 23::fresh", "23"},
		} {
			requireCode(t, "23514", conn.PgConn().ExecParams(t.Context(), test.statement, [][]byte{[]byte(test.value)}, nil, nil, nil).Read().Err)
		}
		declared := []uint32{uint32(queryInteger(t, conn, "SELECT 'fresh'::regtype::int8"))}
		requireCode(t, "23514", conn.PgConn().ExecParams(t.Context(), "INSERT INTO tickets SELECT 24 WHERE $1 > 0", [][]byte{[]byte("24")}, declared, nil, nil).Read().Err)
	})
}

// PostgreSQL 18 refuses the statement too, with 42P08.
func TestOperandParameterIsCheckedAfterUseAsBaseType(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, createVolatileDomain+"; INSERT INTO seats VALUES (1, '{1}'); CREATE TABLE history (price int, prices text)")
		const statement = "INSERT INTO history SELECT $1, array_append(prices, $1)::text FROM seats"
		requireCode(t, "23514", conn.PgConn().ExecParams(t.Context(), statement, [][]byte{[]byte("-1")}, nil, nil, nil).Read().Err)
	})
}

// The outcomes are those of PostgreSQL 18.
func TestCastInExecuteArgumentIsCheckedBeforeNextArgument(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, createPositiveDomain+"; CREATE SEQUENCE calls; PREPARE p AS SELECT $1::positive, $2::bigint")
		requireCode(t, "23514", conn.PgConn().Exec(t.Context(), "EXECUTE p ((-1)::positive, nextval('calls'))").Close())
		assert.EqualValues(t, 1, queryInteger(t, conn, "SELECT nextval('calls')"))
	})
}

// PostgreSQL gives 23514. See journal/bugs/types/check-of-parameter-replaces-check-of-equal-value.md.
func TestKnownBugParameterCheckReplacesCheckOfEqualValue(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, createFreshDomain)
		const statement = "INSERT INTO tickets SELECT $1::fresh WHERE false UNION ALL SELECT 21"
		require.NoError(t, conn.PgConn().ExecParams(t.Context(), statement, [][]byte{[]byte("21")}, nil, nil, nil).Read().Err)
		assert.EqualValues(t, 21, queryInteger(t, conn, "SELECT code FROM tickets"))
	})
}

// PostgreSQL accepts each statement. See journal/bugs/types/check-of-parameter-replaces-check-of-equal-value.md.
func TestKnownBugParameterCheckIsRepeated(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, createFreshDomain+`; CREATE TYPE item AS (code fresh, quantity int);
			CREATE TABLE carts (codes fresh[]); INSERT INTO carts VALUES (NULL)`)
		for _, test := range []struct{ statement, value string }{
			{"INSERT INTO tickets VALUES ($1::fresh)", "1"},
			{"INSERT INTO tickets VALUES ($1), ($1)", "1"},
			{"SELECT $1::fresh FROM generate_series(1, 2)", "1"},
			{"SELECT ($1::item).code", "(1,1)"},
			{"SELECT code FROM unnest($1::item[])", `{"(1,1)"}`},
			{"UPDATE carts SET codes = array_append(codes, $1)", "1"},
			{"UPDATE carts SET codes = codes || $1", "{1}"},
			{"UPDATE carts SET codes = coalesce($1, codes)", "{1}"},
			{"CREATE TABLE copied AS SELECT $1::fresh", "1"},
		} {
			requireCode(t, "23514", conn.PgConn().ExecParams(t.Context(), test.statement, [][]byte{[]byte(test.value)}, nil, nil, nil).Read().Err)
		}
		declared := []uint32{uint32(queryInteger(t, conn, "SELECT 'fresh'::regtype::int8"))}
		requireCode(t, "23514", conn.PgConn().ExecParams(t.Context(), "INSERT INTO tickets VALUES ($1)", [][]byte{[]byte("1")}, declared, nil, nil).Read().Err)
		execute(t, conn, "PREPARE scalar AS SELECT $1::fresh FROM tickets; PREPARE composite AS SELECT ($1::item).code")
		for _, statement := range []string{"EXECUTE scalar (1::fresh)", "EXECUTE composite ('(1,1)')"} {
			requireCode(t, "23514", conn.PgConn().Exec(t.Context(), statement).Close())
		}
		assert.Zero(t, queryInteger(t, conn, "SELECT count(*) FROM used"), "each statement must have found the value 1 unused")
	})
}

// PostgreSQL gives 42P08. See journal/bugs/types/second-use-removes-volatile-domain-of-parameter.md.
func TestKnownBugUseAsBaseTypeRemovesDomainOfParameter(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, createPositiveDomain+"; INSERT INTO seats VALUES (1, '{1}'); CREATE TABLE history (price int, prices text)")
		const statement = "INSERT INTO history SELECT $1, array_append(prices, $1)::text FROM seats"
		require.NoError(t, conn.PgConn().ExecParams(t.Context(), statement, [][]byte{[]byte("-1")}, nil, nil, nil).Read().Err)
		assert.Equal(t, "{1,-1}", queryText(t, conn, "SELECT prices FROM history"))
	})
}

// PostgreSQL counts the row. See journal/bugs/types/check-of-parameter-replaces-check-of-equal-value.md.
func TestKnownBugStatementMissesWriteOfParameterCheck(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, createFreshDomain)
		result := conn.PgConn().ExecParams(t.Context(), "SELECT $1::fresh, (SELECT count(*) FROM used)", [][]byte{[]byte("1")}, nil, nil, nil).Read()
		require.NoError(t, result.Err)
		assert.Equal(t, "0", string(result.Rows[0][1]))
	})
}

// PostgreSQL gives 23514. See journal/bugs/types/check-of-parameter-replaces-check-of-equal-value.md.
func TestKnownBugUnionParameterSkipsElementDomain(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, createPositiveDomain+"; CREATE DOMAIN price_list AS positive[]; CREATE TABLE shows (prices price_list)")
		result := conn.PgConn().ExecParams(t.Context(), "SELECT prices FROM shows UNION ALL SELECT $1", [][]byte{[]byte("{-1}")}, nil, nil, nil).Read()
		require.NoError(t, result.Err)
		assert.Equal(t, "{-1}", string(result.Rows[0][0]))
	})
}
