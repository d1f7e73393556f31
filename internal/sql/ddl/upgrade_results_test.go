package ddl_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestUpgradeKeepsGeneratedValuesWithoutChangedConstruct(t *testing.T) {
	for _, test := range []struct{ fee, body string }{
		{"get_fee(price) * strpos('AB', seat_row)", "RETURN price / 10"},
		{"get_fee(price) + length(name) - 5", "RETURN price / 10"},
		{"get_fee(price) + extract(day FROM length)", "RETURN price / 10"},
		{"get_fee(price)", "RETURN price / 10 * strpos('AB', 'A')"},
		{"get_fee(price)", "EXECUTE 'SELECT 1'; RETURN price / 10"},
		{"get_fee(price)", "PERFORM '5 days'::whole_days; RETURN price / 10"},
	} {
		createFunction := "CREATE OR REPLACE FUNCTION get_fee(price int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN " + test.body
		session := newTestSession(t, "CREATE EXTENSION citext", "CREATE DOMAIN whole_days AS interval day", createFunction+"; END$$",
			`CREATE TABLE orders (price int, seat_row text, name citext, length whole_days,
				rank int GENERATED ALWAYS AS (strpos('admin'::text, name)) STORED, fee int GENERATED ALWAYS AS (`+test.fee+") STORED)",
			"INSERT INTO orders VALUES (100, 'A', 'Admin', '0')", createFunction+" * 2; END$$")
		storeOldExpressions(t, session, "'orders'::regclass", "'admin'::text", "'admin'")
		assert.Equal(t, []string{"1|10"}, session.mustRun(t, "SELECT rank, fee FROM orders"), test)
	}
}
