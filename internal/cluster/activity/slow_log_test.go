package activity

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestRedact(t *testing.T) {
	padding := strings.Repeat(" ", MaxTextBytes)
	for text, expected := range map[string]string{
		`CREATE ROLE app PASSWORD "secret"`:                           "CREATE ROLE app PASSWORD ...",
		"alter /* */ user app password secret VALID UNTIL 'infinity'": "alter /* */ user app password ...",
		"SELECT 'text'":                                     "SELECT 'text'",
		"UPDATE users SET password = $1":                    "UPDATE users SET password = $1",
		"ALTER ROLE app PassWord E'secret'":                 "ALTER ROLE app PassWord ...",
		"CREATE USER app PASSWORD $tag$secret$tag$":         "CREATE USER app PASSWORD ...",
		"DO $$ DECLARE p = 'secret'" + padding + "PASSWORD": "DO ...",
		padding[1:] + "é":                                   padding[1:] + "...",
	} {
		assert.Equal(t, expected, Redact(text))
	}
}

func TestSlowLogKeepsTheLatestEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // all entries fall into one minute
		var log SlowLog
		for index := range int64(3 * slowLogLength) {
			log.Add(&SlowStatement{DurationMicroseconds: index})
		}
		assert.Len(t, log.list(), slowLogLength)
		for _, entry := range log.list() {
			assert.GreaterOrEqual(t, entry.DurationMicroseconds, int64(2*slowLogLength))
		}
	})
}

func TestSlowLogKeepsTheSlowestEntriesDuringAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log SlowLog
		slowest := &SlowStatement{DurationMicroseconds: 1e9}
		log.Add(slowest)
		for elapsed := time.Duration(0); elapsed <= SlowestWindow+time.Minute; elapsed += time.Minute {
			for index := range int64(2 * slowLogLength) {
				log.Add(&SlowStatement{DurationMicroseconds: index})
			}
			assert.Equal(t, elapsed <= SlowestWindow, slices.Contains(log.list(), slowest), elapsed)
			time.Sleep(time.Minute)
		}
		assert.Len(t, log.list(), slowLogLength+(len(log.minutes)-1)*slowestPerMinute)
	})
}
