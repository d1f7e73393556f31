package proxy_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"spate/internal/sql/pgtest"
	"spate/internal/sql/sqlerr"
)

var (
	sessionSeed  = flag.Uint64("session-seed", 1, "seed of the generated sessions")
	sessionCount = flag.Int("session-count", 12, "number of sessions to generate from each grammar")
)

// grammar maps each symbol to its alternatives. In a file, a line "name: a | b" adds alternatives, and an indented line
// continues the previous one. <name> expands to a random alternative, and <name1> to the same one throughout a session.
// The symbol session yields statements that " ;; " separates. A statement that starts with "?" is rare: Spate may refuse it
// with 0A000, which ends the session. One that starts with "@" runs on a second connection.
type grammar map[string][]string

var symbolPattern = regexp.MustCompile(`<[a-z_]+\d?>`)

func parseGrammar(text string) grammar {
	rules := grammar{}
	for line := range strings.Lines(strings.ReplaceAll(text, "\n   ", "")) {
		if name, alternatives, isRule := strings.Cut(strings.TrimSpace(line), ": "); isRule && line[0] != '#' {
			rules[name] = append(rules[name], strings.Split(alternatives, " | ")...)
		}
	}
	return rules
}

func (g grammar) expand(random *rand.Rand, text string, fixed map[string]string) string {
	return symbolPattern.ReplaceAllStringFunc(text, func(symbol string) string {
		name := strings.Trim(symbol, "<>0123456789")
		if _, isExpanded := fixed[symbol]; !isExpanded || symbol == "<"+name+">" {
			fixed[symbol] = g.expand(random, g[name][random.IntN(len(g[name]))], fixed)
		}
		return fixed[symbol]
	})
}

// getOutcome returns the SQLSTATE of statement, or its command tag and rows.
func getOutcome(t *testing.T, conn *pgconn.PgConn, statement string) string {
	results, err := conn.Exec(t.Context(), strings.TrimLeft(statement, "?@")).ReadAll()
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return failure.Code
	}
	require.NoError(t, err)
	var outcome strings.Builder
	for _, result := range results {
		fmt.Fprintf(&outcome, "%s %q", result.CommandTag, result.Rows)
	}
	return outcome.String()
}

// TestGeneratedSessionsMatchPostgres covers what the statement generator of package sql cannot: state that lasts across the
// statements of a session on several nodes, schema changes and errors.
func TestGeneratedSessionsMatchPostgres(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.grammar")
	require.NoError(t, err)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			compareSessions(t, parseGrammar(string(text)))
		})
	}
}

// connectionPair holds the connections of a generated session.
type connectionPair struct{ first, second *pgconn.PgConn }

func (c connectionPair) startSession(t *testing.T, number int) {
	settings := fmt.Sprintf("SET search_path = s%d; SET timezone = 'UTC'", number)
	for _, statement := range []string{"ROLLBACK", "DISCARD ALL", fmt.Sprintf("CREATE SCHEMA s%d; %s", number, settings)} {
		require.NoError(t, c.first.Exec(t.Context(), statement).Close())
	}
	require.NoError(t, c.second.Exec(t.Context(), settings).Close())
}

func (c connectionPair) runStatement(t *testing.T, statement string) string {
	if statement[0] == '@' {
		return getOutcome(t, c.second, statement)
	}
	return getOutcome(t, c.first, statement)
}

func compareSessions(t *testing.T, rules grammar) {
	config, random := pgtest.CreateDatabase(t), rand.New(rand.NewPCG(*sessionSeed, 0))
	reference := connectionPair{pgtest.ConnectConfig(t, config), pgtest.ConnectConfig(t, config)}
	sessions, outcomes := make([][]string, *sessionCount), make([][]string, *sessionCount)
	for number := range sessions {
		reference.startSession(t, number)
		sessions[number] = strings.Split(rules.expand(random, "<session>", map[string]string{}), " ;; ")
		for _, statement := range sessions[number] {
			outcomes[number] = append(outcomes[number], reference.runStatement(t, statement))
		}
		require.NotContains(t, outcomes[number], sqlerr.SyntaxError, sessions[number])
	}
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		connections := connectionPair{p.connect(t).PgConn(), p.connect(t).PgConn()}
		for number, statements := range sessions {
			connections.startSession(t, number)
			for index, statement := range statements {
				expected, actual := outcomes[number][index], connections.runStatement(t, statement)
				if actual == expected {
					continue
				}
				if statement[0] != '?' || actual != sqlerr.FeatureNotSupported {
					t.Errorf("%s\nexpected: %.300s\nactual:   %.300s", strings.Join(statements[:index+1], ";\n"), expected, actual)
				}
				break
			}
		}
	})
}
