package sql_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql"
	"spate/internal/sql/parser"
)

// prepareWithOtherLiterals makes the engine cache the template of text, from a statement with other values.
func (c *client) prepareWithOtherLiterals(text string) {
	for _, literal := range slices.Backward(parser.FindLiterals(text)) {
		replacement := "0"
		if literal.IsString {
			replacement = "'other'"
		} else if _, err := strconv.ParseInt(literal.Text, 10, 32); err != nil {
			continue
		} else if literal.Text[0] == '-' {
			replacement = "-0"
		}
		text = text[:literal.Start] + replacement + text[literal.End:]
	}
	txn := c.begin()
	defer txn.Rollback()
	_, _ = c.engine.Prepare(txn, &c.session, text, nil) // the other values may be invalid
}

func TestTemplatesGiveTheOutcomesOfConstants(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TYPE mood AS ENUM ('a', 'b')", "CREATE SEQUENCE a", "CREATE SEQUENCE b START 5",
		"CREATE TABLE t (id int PRIMARY KEY, code varchar(2), feeling mood, span interval year)",
		"INSERT INTO t VALUES (0, 'a', 'a'), (1, 'b', 'b'), (2, '2', NULL)", "CREATE VIEW v AS SELECT 0 AS n")
	// A long comment keeps a statement from using a template.
	padding := " --" + strings.Repeat(" ", 8<<10)
	literals := []string{
		"0", "1", "2", "-1", "-0", "007", "1.50", "-2147483648", "2147483648", "99999999999999999999", "1e1", "0x10", "1_0", ".5", "1.",
		"'a'", "'b'", "'2'", "'abc'", "''", "'it''s'", "''''", `'\'`, `E'\n'`, "'a'\n'b'", "'%'", "'\xff'", "'a", "$$a$$", "U&'a'", "x'1'",
	}
	for _, format := range []string{
		"SELECT %s", "SELECT -(%s)", "SELECT - %s", "SELECT -%s::text", "SELECT 5-%s", "SELECT %s, n FROM v", "SELECT pg_typeof(%s)",
		"SELECT id, code FROM t ORDER BY %s DESC LIMIT 1", "SELECT 1.234::numeric(5, %s)", "SELECT interval %s year", "SELECT %s::regclass",
		"SELECT id + %s FROM t GROUP BY id + 1", "SELECT id FROM t WHERE feeling = %s", "SELECT id FROM t WHERE %s IN (id, code)",
		"SELECT id FROM t WHERE code LIKE %s", "SELECT id FROM t ORDER BY id LIMIT %s", "SELECT %s UNION SELECT 2", "SELECT concat(%s)",
		"UPDATE t SET code = %s WHERE false", "UPDATE t SET span = %s WHERE id = 1 RETURNING span",
	} {
		for _, literal := range literals {
			text := fmt.Sprintf(format, literal)
			expected, actual := c.run(text+padding), c.run(text)
			assert.Equal(t, expected.format(text), actual.format(text), text)
		}
	}
}

func TestStatementsWithOtherLiteralsAreNotCompiled(t *testing.T) {
	c := newClient(t, sql.Options{}, ticketSchema...)
	txn := c.begin()
	defer txn.Rollback()
	for _, format := range []string{
		"UPDATE sections SET available = available + -%[1]d WHERE id = %[1]d",
		"SELECT seat, note FROM seats WHERE section = %[1]d AND lower(holder) = 'it''s %[1]d' ORDER BY 2 LIMIT 21",
	} {
		number := 0
		allocationCount := testing.AllocsPerRun(20, func() {
			number++
			_, err := c.engine.Prepare(txn, &c.session, fmt.Sprintf(format, number), nil)
			require.NoError(t, err)
		})
		assert.Less(t, allocationCount, 40.0, format)
	}
}
