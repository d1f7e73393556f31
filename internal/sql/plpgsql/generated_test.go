package plpgsql_test

import (
	"flag"
	"math/rand/v2"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	seed         = flag.Uint64("seed", 1, "seed of the generated programs")
	programCount = flag.Int("programs", 500, "number of generated programs")
)

// grammar maps each symbol to its expansions. The first expansion ends the recursion.
var grammar = map[string][]string{
	"variable": {"a", "b", "c", "s.amount"},
	"number": {
		"{digit}", "{digit}", "{variable}", "{variable}", "({number} + {number})", "({number} * {number} % 50)",
		"nullif({number}, 3)", "(SELECT amount FROM items WHERE id = {digit})", "list[{digit}]", "FOUND::int",
	},
	"digit":     {"1", "0", "2", "3", "4"},
	"condition": {"FOUND", "{number} < {number}", "{number} IS NULL", "{number} = ANY (list)", "EXISTS (SELECT FROM items WHERE amount > {number})"},
	"body":      {"{statement}", "{statement} {statement}", "{statement} {report} {statement}"},
	"report":    {"RAISE NOTICE '% % % % % %', a, b, c, s, list, FOUND;"},
	"loop_body": {"{body}", "{body} EXIT WHEN {condition}; {body}", "CONTINUE WHEN {condition}; {body}", "{body} EXIT main WHEN {condition};"},
	"handler":   {"OTHERS", "OTHERS", "unique_violation OR division_by_zero", "data_exception", "plpgsql_error"},
	"statement": {
		"{report}", "{variable} := {number};", "{variable} := {number};", "list[{digit}] := {number};",
		// A division stands alone, because SQL does not define whether an operand next to a NULL is evaluated.
		"{variable} := {variable} / {variable};",
		"IF {condition} THEN {body} ELSIF {condition} THEN {body} ELSE {body} END IF;",
		"CASE {number} WHEN 0, 1 THEN {body} WHEN {number} THEN {body} ELSE NULL; END CASE;",
		"FOR i IN {digit}..{digit} LOOP a := i; {loop_body} END LOOP;",
		"FOR s IN SELECT * FROM items WHERE id >= {digit} ORDER BY id LIMIT 3 LOOP {loop_body} END LOOP;",
		"FOREACH b IN ARRAY list LOOP {loop_body} END LOOP;",
		"DECLARE a numeric(3,1) := {number}; BEGIN {body} END;",
		"BEGIN {body} {body} EXCEPTION WHEN {handler} THEN RAISE NOTICE '%', SQLSTATE; {body} END;",
		"BEGIN {body} RAISE 'undo'; EXCEPTION WHEN {handler} THEN {body} END;",
		"INSERT INTO items VALUES ({digit}, {number}) RETURNING * INTO s;",
		"INSERT INTO items VALUES ({digit}, a) ON CONFLICT (id) DO UPDATE SET amount = items.amount + 1;",
		"UPDATE items SET amount = amount + {variable} WHERE id > {digit}; GET DIAGNOSTICS c = ROW_COUNT;",
		"DELETE FROM items WHERE id = {variable} RETURNING amount INTO {variable};",
		"SELECT id, amount INTO {variable}, {variable} FROM items WHERE id >= {variable} ORDER BY id;",
		"SELECT amount INTO STRICT {variable} FROM items WHERE id > {digit} ORDER BY id;",
		"PERFORM FROM items WHERE amount = {variable};",
		"EXECUTE 'SELECT count(*) FROM items WHERE id < $1' INTO {variable} USING {number};",
	},
}

var symbolPattern = regexp.MustCompile(`\{[a-z_]+\}`)

func expandSymbols(random *rand.Rand, text string, depth int) string {
	return symbolPattern.ReplaceAllStringFunc(text, func(symbol string) string {
		expansions := grammar[symbol[1:len(symbol)-1]]
		if depth <= 0 && symbol != "{digit}" && symbol != "{variable}" {
			expansions = expansions[:1]
		}
		return expandSymbols(random, expansions[random.IntN(len(expansions))], depth-1)
	})
}

func TestGeneratedProgramsOnPostgreSQL(t *testing.T) {
	getExpected, d, random := newReference(t), newDatabase(), rand.New(rand.NewPCG(*seed, 0))
	statements := []string{"CREATE TABLE items (id int PRIMARY KEY, amount int CHECK (amount < 90))"}
	for range *programCount {
		const program = `DO $$ DECLARE a int := 1; b bigint; c smallint := 2; s items; list int[] := '{3, 1}'; BEGIN
			<<main>> BEGIN {body} {body} END; {report} END $$`
		statements = append(statements, expandSymbols(random, program, 6), "SELECT * FROM items ORDER BY id")
	}
	for index, statement := range statements {
		require.Equal(t, getExpected(statement), d.getOutcome(t, statement), "seed=%d statement %d: %s", *seed, index, statement)
	}
}
