package proxy_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The expected values are those of PostgreSQL 18.
func TestTimeZoneNames(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		for zone, expected := range map[string][2]string{
			"2": {"<+02>-02", "14:00 +02"}, "-3.5": {"<-03:30>+03:30", "08:30 -03:30"}, "'abc+5'": {"ABC+5", "07:00 ABC"},
			"'asia/dubai'": {"Asia/Dubai", "16:00 +04"}, "'UTC'": {"UTC", "12:00 UTC"},
		} {
			execute(t, conn, "SET TIME ZONE "+zone)
			require.Equal(t, expected[0], queryText(t, conn, "SHOW TimeZone"))
			require.Equal(t, expected[1], queryText(t, conn, "SELECT to_char(timestamptz '2026-01-01 12:00Z', 'HH24:MI TZ')"))
		}
		requireFailure(t, "0A000", conn, "SET TimeZone = 'CET-1CEST,M3.5.0,M10.5.0'")
		requireFailure(t, "22023", conn, "SET TimeZone = 'Nowhere'")
	})
}
