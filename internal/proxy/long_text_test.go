package proxy

import (
	"math/bits"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/protocol/settings"
	"spate/internal/sql/sqlerr"
)

// newClientDuringParse returns a client of a proxy that is parsing a text of byteCount bytes for another.
func newClientDuringParse(t *testing.T, byteCount uint) *client {
	c := &client{proxy: &proxy{router: &router{ctx: t.Context()}, parserSemaphores: newParserSemaphores()}}
	c.exchange.cancelled, c.settings.Current = make(chan struct{}, 1), new(settings.Settings)
	c.proxy.parserSemaphores[bits.Len(byteCount)] <- struct{}{}
	return c
}

func TestQueryStringDoesNotWaitForParseOfLongerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		statements, err := newClientDuringParse(t, 2<<20).splitStatements("BEGIN; SELECT '" + strings.Repeat("x", longTextBytes) + "'")
		require.NoError(t, err)
		require.Len(t, statements, 2)
	})
}

func TestCancellationAndTimeoutEndWaitForParser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, text := newClientDuringParse(t, longTextBytes), "CREATE VIEW v AS SELECT '"+strings.Repeat("x", longTextBytes)+"'"
		time.AfterFunc(time.Second, c.cancelRequest)
		_, err := c.splitStatements(text)
		require.Equal(t, sqlerr.QueryCanceled, getErrorCode(err))

		c.clearCancellation()
		c.settings.Current.StatementTimeout = time.Second
		_, err = c.newQuery(text)
		require.Equal(t, sqlerr.QueryCanceled, getErrorCode(err))
	})
}
