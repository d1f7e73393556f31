package proxy

import (
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/quota"
	"spate/internal/protocol/settings"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
)

// newClientDuringParse returns a client of a proxy that is parsing text for another.
func newClientDuringParse(t *testing.T, text string) *client {
	c := &client{proxy: &proxy{router: &router{ctx: t.Context()}, parserSemaphores: newParserSemaphores(), budget: newMemoryBudget(256 << 20)}}
	c.proxy.retainedMemory = newRetainedMemory(Config{GetMemoryUsage: func() float64 { return 0 }}, 0)
	c.exchange.cancelled, c.settings.Current = make(chan struct{}, 1), new(settings.Settings)
	c.proxy.getParserSemaphore(text) <- struct{}{}
	return c
}

func TestQueryStringDoesNotWaitForParseOfLongerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		statements, err := newClientDuringParse(t, strings.Repeat("x", 2<<20)).splitStatements("BEGIN; SELECT '" + strings.Repeat("x", longTextBytes) + "'")
		require.NoError(t, err)
		require.Len(t, statements, 2)
	})
}

func TestCancellationAndTimeoutEndWaitForParser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		text := "CREATE VIEW v AS SELECT '" + strings.Repeat("x", longTextBytes) + "'"
		c := newClientDuringParse(t, text)
		time.AfterFunc(time.Second, c.cancelRequest)
		_, err := c.splitStatements(text)
		require.Equal(t, sqlerr.QueryCanceled, getErrorCode(err))

		c.clearCancellation()
		c.settings.Current.StatementTimeout = time.Second
		_, err = c.newQuery(text)
		require.Equal(t, sqlerr.QueryCanceled, getErrorCode(err))
	})
}

func TestLargeSyntaxTreesAreBuiltOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClientDuringParse(t, "SELECT 1"+strings.Repeat(", 1", 250_000))
		c.settings.Current.StatementTimeout = time.Second
		_, err := c.splitStatements("BEGIN; SELECT 1" + strings.Repeat(",1", 50_000))
		require.Equal(t, sqlerr.QueryCanceled, getErrorCode(err))
	})
}

func TestStatementsOfQueryStringReserveMemory(t *testing.T) {
	c := newClientDuringParse(t, "")
	c.proxy.messageMemory = quota.NewBoundedThrottle(1<<20, func() int64 { return 1 << 20 })
	statements, err := c.splitStatements(strings.Repeat("SELECT;", 10_000))
	require.NoError(t, err)
	require.True(t, c.memory.account.Covers(int64(len(statements))*int64(reflect.TypeOf(statements[0]).Size())))
}

func TestSemicolonsInLiteralsAndCommentsReserveNoStatements(t *testing.T) {
	c, semicolons := newClientDuringParse(t, ""), strings.Repeat(";", 100_000)
	c.proxy.messageMemory = quota.NewBoundedThrottle(64<<20, func() int64 { return 64 << 20 })
	text := "BEGIN; SELECT '" + semicolons + "', $$" + semicolons + "$$ /* " + semicolons + " */"
	statements, err := c.splitStatements(text)
	require.NoError(t, err)
	require.Len(t, statements, 2)
	require.False(t, c.memory.account.Covers(int64(len(semicolons)*classifiedStatementBytes)))
}

func TestSyntaxTreeMustFitIntoMemoryOfProxy(t *testing.T) {
	for _, testCase := range []struct {
		memoryBytes int64
		usage       float64
		columnCount int
		expected    sqlerr.Code
	}{
		{32 << 20, 0, 250_000, sqlerr.ProgramLimitExceeded},
		{32 << 20, 0.3, 30_000, ""},
		{32 << 20, 0.6, 30_000, sqlerr.OutOfMemory},
		{32 << 20, 0.6, 10_000, ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newClientDuringParse(t, "")
			c.proxy.budget, c.proxy.retainedMemory.getUsage = newMemoryBudget(testCase.memoryBytes), func() float64 { return testCase.usage }
			_, err := parseText(c, "SELECT abc"+strings.Repeat(",abc", testCase.columnCount), (*parser.Cancelable).ParseOne)
			require.Equal(t, testCase.expected, getErrorCode(err), testCase)
		})
	}
	require.LessOrEqual(t, newMemoryBudget(256<<20*88/100).getUsage(parser.MaxTokens*tokenBytes), maxParseUsage, "a container of 256 MiB")
}

func TestParseWaitsForTreeOfPreviousOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClientDuringParse(t, "")
		c.proxy.budget = newMemoryBudget(32 << 20)
		for range 2 {
			freedAt := time.Now().Add(300 * time.Millisecond)
			c.proxy.retainedMemory.getUsage = func() float64 {
				if time.Now().Before(freedAt) {
					return 0.6
				}
				return 0.1
			}
			_, err := parseText(c, "SELECT abc"+strings.Repeat(",abc", 30_000), (*parser.Cancelable).ParseOne)
			require.NoError(t, err)
		}
	})
}
