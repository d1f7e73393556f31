//go:build faults

package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/ops/admin"
)

func TestHealthNamesTheCauseAndKeepsTheIncident(t *testing.T) {
	c := StartCluster(t, smallClusterFlags...)
	client := c.NewAdminClient()
	waitForHealth := func(expected string, isReady bool) {
		t.Helper()
		WaitUntil(t, time.Minute, "spate health reports "+expected, func() bool {
			output, err := c.TryRun("health")
			return err == nil == isReady && strings.Contains(fmt.Sprint(string(output), err), expected)
		})
	}
	waitForEvent := func(expected string) (overview admin.Overview) {
		t.Helper()
		WaitUntil(t, time.Minute, "the overview has the event "+expected, func() bool {
			require.NoError(t, json.Unmarshal([]byte(readText(t, client, "/v1/overview")), &overview))
			return slices.ContainsFunc(overview.Events, func(event admin.Event) bool { return strings.Contains(event.Text, expected) })
		})
		return overview
	}
	waitForHealth("ok\n", true)
	proxies, storage := c.ListServing(admin.RoleProxy), c.ListServing(admin.RoleStorage)
	c.Signal(syscall.SIGSTOP, proxies...)
	waitForHealth("down: no proxy", false)
	c.Signal(syscall.SIGCONT, proxies...)

	owner := slices.MaxFunc(c.ListServing(admin.RoleCompute), func(a, b admin.Node) int { return a.PartitionCount - b.PartitionCount })
	c.Signal(syscall.SIGKILL, owner)
	waitForEvent("node " + owner.ID + " failed")

	c.Signal(syscall.SIGSTOP, storage[0])
	waitForHealth("degraded: storage-0 is unresponsive", true)
	require.Len(t, c.GetStatus().ListNodes(admin.RoleStorage, "unresponsive"), 1)
	c.Signal(syscall.SIGSTOP, storage[1])
	waitForHealth("down: storage is unreachable", false)
	before := waitForEvent("storage is unreachable")
	c.Signal(syscall.SIGCONT, storage[:2]...)
	waitForHealth("ok\n", true)

	c.Signal(syscall.SIGKILL, c.GetStatus().ListNodes(admin.RoleController, "active")...)
	waitForHealth("ok\n", true)
	after := waitForEvent("a controller has taken over")
	require.Equal(t, before.History[0], after.History[0])
	require.Subset(t, after.Status.Decisions, before.Status.Decisions)

	blocker, waiter := c.Connect(), c.Connect()
	_, err := blocker.Exec(t.Context(), "CREATE TABLE seats (id int PRIMARY KEY)")
	require.NoError(t, err)
	WaitUntil(t, time.Minute, "failed statements are counted", func() bool {
		_, err := waiter.Exec(t.Context(), "SELECT pg_sleep(0.3), 'private'; SELECT 1 / 0")
		require.Error(t, err)
		return slices.ContainsFunc(waitForEvent("ok").History, func(point admin.LoadPoint) bool { return point.ErrorRate > 0 })
	})
	_, err = blocker.Exec(t.Context(), "BEGIN; INSERT INTO seats VALUES (1)")
	require.NoError(t, err)
	blocked := waiter.PgConn().Exec(t.Context(), "INSERT INTO seats VALUES (1)")
	remedy := fmt.Sprintf("pg_terminate_backend(%d)", blocker.PgConn().PID())
	WaitUntil(t, time.Minute, "the lock wait is reported", func() bool { return strings.Contains(readText(t, client, "/v1/activity"), "blocker") })
	waitForHealth(fmt.Sprintf("degraded: statements have waited more than 3 s for a lock that PID %d holds", blocker.PgConn().PID()), true)
	t.Run("browser", func(t *testing.T) {
		page := renderPage(t, client)
		for _, expected := range []string{`role="status" class="degraded"`, "down: storage is unreachable", "node " + owner.ID + " failed", remedy, "pg_sleep(?)", "storage-2", `data-label="Causes"`} {
			require.Contains(t, page, expected)
		}
		require.NotRegexp(t, `private|NaN|undefined`, page)
	})
	_, err = c.Connect().Exec(t.Context(), "SELECT "+remedy)
	require.NoError(t, err)
	require.NoError(t, blocked.Close())
	waitForHealth("ok\n", true)
}
