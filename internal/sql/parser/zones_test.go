package parser

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestListZones(t *testing.T) {
	for text, expected := range map[string][]string{
		"t::timestamp with time zone, date_trunc('day', coalesce(a, b, c)), timezone": nil,
		"t AT TIME ZONE 'UTC' at /**/ time zone 'IST'::text + 1":                      {"UTC", "IST"},
		"t AT TIME ZONE ('IST'::text) AT TIME ZONE INTERVAL '2:00'":                   {"IST", "2:00"},
		`pg_catalog."timezone"('CST'::text, date_trunc('day', f(a, b), 'PST'))`:       {"CST", "PST"},
	} {
		zones, isComplete := ListZones(text)
		assert.True(t, isComplete, text)
		assert.Equal(t, expected, zones, text)
	}
	for _, text := range []string{"t AT TIME ZONE $1", "t AT TIME ZONE ('I' || 'ST')", "timezone('I' || 'ST', t)", "date_add(t, i, zone)", "EXECUTE query"} {
		_, isComplete := ListZones(text)
		assert.False(t, isComplete, text)
	}
}
