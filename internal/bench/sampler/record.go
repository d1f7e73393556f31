package main

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"spate/internal/base/ctxtime"
	"spate/internal/ops/admin"
	"spate/internal/ops/datadir"
)

// recorder samples one machine, its server, and a share of the compute nodes.
type recorder struct {
	directory, role, host  string
	monitor, admin         admin.Client
	shardIndex, shardCount uint64

	writer *sampleWriter
	status atomic.Pointer[admin.Status]
}

func newRecordCommand() *cobra.Command {
	r := &recorder{}
	command := &cobra.Command{
		Use:   "record FILE",
		Short: "Write samples to FILE each second, for an hour or until the process is killed",
		Args:  cobra.ExactArgs(1),
		RunE:  func(command *cobra.Command, arguments []string) error { return r.run(command.Context(), arguments[0]) },
	}
	flags := command.Flags()
	flags.StringVar(&r.directory, "data-dir", "", "directory of the credentials and pid files")
	flags.StringVar(&r.role, "role", "", "control, storage, compute or client")
	flags.StringVar(&r.host, "host", "", "name of this machine")
	flags.StringVar(&r.monitor.URL, "monitor-url", "", "URL of the --monitor-listen of this machine's server")
	flags.StringVar(&r.admin.URL, "admin-url", "", "admin API through which to sample compute nodes (default: none)")
	flags.Uint64Var(&r.shardIndex, "shard-index", 0, "sample the compute nodes whose ID modulo --shard-count is this; 0 also samples the cluster")
	flags.Uint64Var(&r.shardCount, "shard-count", 1, "samplers that have --admin-url")
	return command
}

func (r *recorder) run(ctx context.Context, path string) error {
	const maxDuration, requestTimeout = time.Hour, 3 * time.Second
	directory := datadir.Directory(r.directory)
	client, clientErr := newAdminClient(r.directory, "", requestTimeout)
	file, err := os.Create(path)
	if err := errors.Join(clientErr, err); err != nil {
		return err
	}
	defer file.Close()
	r.writer = newSampleWriter(file)
	r.monitor.HTTP, r.monitor.Token = client.HTTP, client.Token
	r.admin.HTTP, r.admin.Token = client.HTTP, client.Token
	r.status.Store(&admin.Status{})
	ctx, cancel := context.WithTimeout(ctx, maxDuration)
	defer cancel()
	for ctxtime.Sleep(ctx, time.Until(time.Now().Truncate(time.Second).Add(time.Second))) {
		values, err := readMachine(directory)
		r.recordReading(r.role+"-machine", r.host, values, err)
		go r.scrapeMetrics(ctx, &r.monitor, "/metrics", r.role, r.host)
		if r.admin.URL != "" {
			r.scrapeCluster(ctx)
		}
	}
	return nil
}

// scrapeCluster uses the last known list of nodes, so it continues while no controller responds.
func (r *recorder) scrapeCluster(ctx context.Context) {
	go func() {
		if status, err := r.admin.GetStatus(ctx); err == nil {
			r.status.Store(status)
		}
	}()
	if r.shardIndex == 0 {
		go r.scrapeMetrics(ctx, &r.admin, "/metrics", "cluster", "cluster")
	}
	for _, node := range r.status.Load().Nodes {
		if id, err := strconv.ParseUint(node.ID, 10, 64); err == nil && node.Role == admin.RoleCompute && id%max(r.shardCount, 1) == r.shardIndex {
			host, _, _ := net.SplitHostPort(node.Address)
			go r.scrapeMetrics(ctx, &r.admin, "/metrics/"+node.ID, "node", node.ID+"@"+host)
		}
	}
}

func (r *recorder) scrapeMetrics(ctx context.Context, client *admin.Client, path, kind, name string) {
	var text []byte
	err := client.Send(ctx, http.MethodGet, path, nil, func(body io.Reader) (err error) {
		text, err = io.ReadAll(body)
		return err
	})
	r.recordReading(kind, name, parseMetrics(string(text)), err)
}

func (r *recorder) recordReading(kind, name string, values map[string]float64, err error) {
	if err == nil {
		err = r.writer.addReading(kind, name, reading{time.Now(), values})
	}
	if err != nil {
		slog.Warn("sampling failed", "kind", kind, "name", name, "error", err)
	}
}
