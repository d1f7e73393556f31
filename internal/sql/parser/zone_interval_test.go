package parser

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTimeZoneIntervalHasItsFields(t *testing.T) {
	for interval, expectedHours := range map[string]string{
		"'-8' HOUR": "-8", "'5:30' HOUR": "5", "'5:30' HOUR TO MINUTE": "5.5", "'90' HOUR TO MINUTE": "1.5", "'3600'": "1", "(0) '3599.6'": "1",
	} {
		node, err := ParseOne("SET TIME ZONE INTERVAL " + interval)
		require.NoError(t, err)
		hours, err := FormatSetArguments("timezone", node.GetVariableSetStmt().Args)
		require.NoError(t, err)
		assert.Equal(t, expectedHours, hours, interval)
	}
}
