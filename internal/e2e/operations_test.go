//go:build faults

package e2e

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"spate/internal/ops/admin"
)

var smallClusterFlags = strings.Fields("--min-nodes 3 --max-nodes 3 --node-cores 1")

func waitForCommits(t *testing.T, c *Cluster, count int64) {
	getCount := func() int64 {
		counters := c.GetStatus().Counters
		return counters["single_node_commits"] + counters["multi_node_commits"]
	}
	target := getCount() + count
	WaitUntil(t, time.Minute, "transactions commit", func() bool { return getCount() >= target })
}

func TestBackupUnderLoadPassesTheChecker(t *testing.T) {
	source, target := StartCluster(t, smallClusterFlags...), StartCluster(t, smallClusterFlags...)
	s := loadSale(t, source, "--rate 1000 --duration 60s --partitions 16")
	_, err := source.Connect().Exec(t.Context(), "CREATE USER reader PASSWORD 'reader'; GRANT SELECT ON shows TO reader")
	require.NoError(t, err)
	var output []byte
	s.runDuring(func() {
		waitForCommits(t, source, 1500)
		output = source.Run("backup", "s3://backups/first")
		waitForCommits(t, source, 500)
	})
	source.Signal(syscall.SIGKILL, source.ListServing(admin.RoleCompute)...)
	t.Logf("%s%s", output, target.Run("restore", "s3://backups/first", "--backup-data-dir", string(source.Directory)))

	history := s.arguments[slices.Index(s.arguments, "--history")+1]
	target.Run("check", history, "--backup-time", string(regexp.MustCompile(`\S+Z`).Find(output)))
	_, err = target.TryRun("check", history)
	require.ErrorContains(t, err, "lost_commit", "the checker missed that the commits after the snapshot are absent")
	target.Run("bench", "onsale", "--quiet", "--steps", "run", "--rate", "200", "--duration", "2s", "--history", t.TempDir())

	config, err := pgx.ParseConfig(target.DSN)
	require.NoError(t, err)
	config.User, config.Password = "reader", "reader"
	reader, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer reader.Close(t.Context())
	_, err = reader.Exec(t.Context(), "SELECT count(*) FROM shows")
	require.NoError(t, err)
	_, err = reader.Exec(t.Context(), "SELECT count(*) FROM seats")
	require.ErrorContains(t, err, "42501")
}

func TestRollingRestartCausesNoClientError(t *testing.T) {
	c := StartCluster(t, smallClusterFlags...)
	s := loadSale(t, c, "--rate 500 --duration 120s --partitions 16")
	restart := func(node admin.Node, isReplaced func(*admin.Status) bool) {
		c.Signal(syscall.SIGTERM, node)
		WaitUntil(t, time.Minute, node.Role+" "+node.ID+" is replaced", func() bool {
			status := c.GetStatus()
			return !slices.ContainsFunc(status.Nodes, func(other admin.Node) bool { return other.PID == node.PID }) && isReplaced(status)
		})
		waitForCommits(t, c, 100)
	}
	countCatchUps := func(node admin.Node) int {
		log, err := os.ReadFile(c.Directory.Join("logs", node.ID+".log"))
		require.NoError(t, err)
		return strings.Count(string(log), "the node has caught up")
	}
	sealCount := c.GetStatus().Counters["seals"]
	result := s.runDuring(func() {
		waitForCommits(t, c, 200)
		for _, node := range c.GetStatus().Nodes {
			switch node.Role {
			case admin.RoleCompute:
				restart(node, func(status *admin.Status) bool { return status.CheckServing(3) == nil })
			case admin.RoleController:
				restart(node, func(status *admin.Status) bool { return len(status.ListNodes(admin.RoleController, "standby")) == 1 })
			case admin.RoleStorage:
				before := countCatchUps(node)
				restart(node, func(*admin.Status) bool { return countCatchUps(node) > before })
			}
		}
	})
	require.Empty(t, result.Errors)
	require.Zero(t, *result.DroppedConnectionCount)
	require.Equal(t, sealCount+3, c.GetStatus().Counters["seals"], "a node that was not restarted was sealed")
	c.Run(s.getArguments("check")...)
}

func readText(t *testing.T, client *admin.Client, path string) string {
	var text strings.Builder
	require.NoError(t, client.Send(t.Context(), http.MethodGet, path, nil, func(body io.Reader) error {
		_, err := io.Copy(&text, body)
		return err
	}))
	return text.String()
}

// renderPage returns the DOM of a page after its scripts have run in Chromium.
func renderPage(t *testing.T, client *admin.Client) string {
	if _, err := exec.LookPath("chromium"); err != nil {
		t.Skip("chromium is not in PATH")
	}
	target, err := url.Parse(client.URL)
	require.NoError(t, err)
	// It stands in for the browser's password prompt.
	login := httptest.NewTLSServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(target)
		request.Out.SetBasicAuth("spate", client.Token)
	}})
	defer login.Close()
	arguments := strings.Fields(`--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
		--disable-component-update --disable-sync --virtual-time-budget=1500 --dump-dom`)
	publicKeyHash := sha256.Sum256(login.Certificate().RawSubjectPublicKeyInfo)
	arguments = append(arguments, "--ignore-certificate-errors-spki-list="+base64.StdEncoding.EncodeToString(publicKeyHash[:]))
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	page, err := exec.CommandContext(t.Context(), "chromium", append(arguments, "--user-data-dir="+t.TempDir(), login.URL)...).Output()
	require.NoError(t, err)
	return string(page)
}

func TestMetricsAndDashboard(t *testing.T) {
	c := StartCluster(t, smallClusterFlags...)
	conn, client := c.Connect(), c.NewAdminClient()
	for _, statement := range []string{
		`CREATE TABLE "<img src=x>" (name text PRIMARY KEY)`, `SELECT spate_split('"<img src=x>"', '<script>')`,
		`INSERT INTO "<img src=x>" VALUES ('a'), ('z')`,
	} {
		_, err := conn.Exec(t.Context(), statement)
		require.NoError(t, err)
	}
	var overview admin.Overview
	WaitUntil(t, time.Minute, "a latency and a commit are reported", func() bool {
		_, err := conn.Exec(t.Context(), strings.Repeat(`SELECT * FROM "<img src=x>";`, 10))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal([]byte(readText(t, client, "/v1/overview")), &overview))
		return slices.ContainsFunc(overview.History, func(point admin.LoadPoint) bool { return point.P99Milliseconds > 0 && point.DollarsPerHour > 0 })
	})
	counters := c.GetStatus().Counters
	require.Positive(t, counters["multi_node_commits"]) // the schema change
	require.Positive(t, counters["storage_requests_put"])
	c.Run("health")

	client.Token = strings.TrimSpace(string(c.Run("dashboard", "--token")))
	require.ErrorContains(t, client.Run(t.Context(), "scale", admin.Command{NodeCount: 1}), "token")
	require.Contains(t, readText(t, client, "/metrics"), `spate_cluster_nodes{role="compute",state="serving"} 3`)
	for _, node := range c.ListServing(admin.RoleCompute) {
		require.Contains(t, readText(t, client, "/v1/targets"), fmt.Sprintf("%q", "/metrics/"+node.ID))
		require.Contains(t, readText(t, client, "/metrics/"+node.ID), "spate_txn_commits_total")
	}
	for _, path := range []string{"/", "/main.js", "/v1/overview", "/metrics", "/metrics/1", "/healthz"} {
		anonymous := &admin.Client{URL: client.URL, HTTP: client.HTTP}
		require.ErrorContains(t, anonymous.Send(t.Context(), http.MethodGet, path, nil, nil), "token is missing or wrong")
	}

	t.Run("browser", func(t *testing.T) {
		page := renderPage(t, client)
		for _, expected := range []string{"compute nodes: 3", `class="wrap">"&lt;img src=x&gt;"</td>`, "the cluster needs 3 nodes", `<path class="series-1" d="M`, `<span id="error" role="alert"></span>`} {
			require.Contains(t, page, expected)
		}
		require.NotRegexp(t, `<img src="x"|NaN|undefined`, page)
	})
}
