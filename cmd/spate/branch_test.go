package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParseInstantAcceptsTimesWithOffset(t *testing.T) {
	expected := time.Date(2020, 3, 1, 9, 59, 30, 5e8, time.UTC)
	for _, text := range []string{"2020-03-01T09:59:30.5Z", "2020-03-01 09:59:30.5+00", "2020-03-01 01:59:30.5-08", "2020-03-01 15:29:30.5+05:30"} {
		instant, err := parseInstant(text)
		require.NoError(t, err, text)
		require.EqualValues(t, expected.UnixNano(), instant, text)
	}
}

func TestParseInstantRejectsTimesWithoutOffset(t *testing.T) {
	for _, text := range []string{"2020-03-01 09:59:30", "2020-03-01", "yesterday", ""} {
		_, err := parseInstant(text)
		require.ErrorContains(t, err, "expected an RFC 3339 time", text)
	}
}
