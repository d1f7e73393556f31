package ddl_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"spate/internal/cluster/activity"
	"spate/internal/kv/kvtest"
	"spate/internal/sql"
	"spate/internal/sql/pgcatalog"
)

type stubProxies struct {
	pgcatalog.Activity
	sessions    []*activity.Session
	silentCount int
}

func (p *stubProxies) QueryProxies(context.Context, *activity.SessionCommand) ([]*activity.Session, int) {
	return p.sessions, p.silentCount
}

func TestOnlyAbandonedTemporarySchemasAreDropped(t *testing.T) {
	const processID = 7
	for name, test := range map[string]struct {
		age      time.Duration
		proxies  stubProxies
		expected string
	}{
		"abandoned":          {2 * time.Hour, stubProxies{}, "error 3F000"},
		"recent":             {time.Minute, stubProxies{}, "1"},
		"connected":          {2 * time.Hour, stubProxies{sessions: []*activity.Session{{ProcessId: processID}}}, "1"},
		"unresponsive proxy": {2 * time.Hour, stubProxies{silentCount: 1}, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			db := kvtest.New()
			engine := sql.NewEngine(db, sql.Options{Activity: &test.proxies})
			owner, other := newSpateSession(db, engine), newSpateSession(db, engine)
			owner.session.ProcessID, other.session.TransactionTime = processID, time.Now().Add(test.age)
			owner.mustRun(t, "CREATE TEMP TABLE picks AS SELECT 1")
			other.mustRun(t, "CREATE TEMP TABLE picks ()")
			assert.Equal(t, test.expected, owner.run("TABLE picks", "")[0])
		})
	}
}
