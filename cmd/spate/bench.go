package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"spate/internal/bench/driver"
	"spate/internal/bench/pgclient"
	"spate/internal/bench/report"
	"spate/internal/check"
	"spate/internal/ops/datadir"
)

const defaultHistoryDirectory = "./spate-history"

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run a checked workload on Spate or any PostgreSQL-compatible server",
	}
	command.AddCommand(newOnSaleCommand(), newHotRowCommand(), newAppendCommand(), newQueriesCommand())
	return command
}

// benchTargetFlags selects the server under test. There is no default, because workloads create
// and drop tables.
type benchTargetFlags struct {
	dsns          []string
	dataDirectory string
}

func (f *benchTargetFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringArrayVar(&f.dsns, "dsn", nil, "connection URL; repeat it, or list several hosts, to spread connections over proxies")
	flags.StringVar(&f.dataDirectory, "data-dir", "", "data directory of the cluster; without --dsn, that of a running dev cluster")
}

func (f *benchTargetFlags) getEndpoints() (*pgclient.Endpoints, error) {
	if len(f.dsns) > 0 {
		return pgclient.ParseEndpoints(f.dsns...)
	}
	if f.dataDirectory == "" {
		return nil, errors.New("no server given: pass --dsn URL, or --data-dir for a dev cluster")
	}
	dsn, err := os.ReadFile(datadir.Directory(f.dataDirectory).Join(datadir.DSNFile))
	if err != nil {
		return nil, fmt.Errorf("%w; start `spate dev` on that directory, or pass --dsn", err)
	}
	return pgclient.ParseEndpoints(strings.TrimSpace(string(dsn)))
}

// benchRunFlags holds the flags that every workload has.
type benchRunFlags struct {
	target   benchTargetFlags
	output   benchOutput
	options  *driver.Options
	htmlPath string
	adminURL string
}

func (f *benchRunFlags) addFlags(command *cobra.Command, options *driver.Options, connectionUsage string) {
	f.options = options
	f.target.addFlags(command)
	f.output.addFlags(command)
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&f.adminURL, "admin-url", "", "admin API from which to record nodes and moves (needs --data-dir; default: the one recorded there)")
	flags.StringVar(&f.htmlPath, "html", "", "write a report with charts of the run to this file")
	flags.IntVar(&options.ConnectionCount, "connections", options.ConnectionCount, connectionUsage)
	flags.DurationVar(&options.Timeout, "timeout", driver.DefaultTimeout, "limit of one attempt, and of a request's retries")
	flags.DurationVar(&options.QueueTimeout, "queue-timeout", driver.DefaultQueueTimeout, "wait for a connection after which a request counts as never sent")
	flags.IntVar(&options.ThreadCount, "threads", 0, "threads that generate load (default: by the rate in an open-loop on-sale, otherwise one per core)")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the schedule (default: random)")
	flags.StringVar(&options.CommitBarrier, "commit-barrier", "", "statement that follows each committed write and counts in its latency, for a server that commits asynchronously")
	flags.IntSliceVar(&options.ServerPIDs, "server-pids", nil, "report the CPU time per transaction of these processes and their descendants (Linux)")
}

// connect returns the server's endpoints and sets the callbacks of the driver's options.
func (f *benchRunFlags) connect() (*pgclient.Endpoints, error) {
	endpoints, err := f.target.getEndpoints()
	if err != nil {
		return nil, err
	}
	f.options.OnProgress = f.output.logProgress
	if f.target.dataDirectory == "" {
		if f.adminURL != "" {
			return nil, errors.New("--admin-url needs --data-dir, which holds the admin token")
		}
		return endpoints, nil
	}
	client, err := (&adminFlags{directory: datadir.Directory(f.target.dataDirectory), url: f.adminURL}).newClient()
	if err != nil {
		return nil, err
	}
	f.options.GetClusterStatus = newStatusPoller(client.GetStatus)
	return endpoints, nil
}

// addRun outputs the figures of a run and writes its HTML report. result describes summary in full.
func (f *benchRunFlags) addRun(result fmt.Stringer, summary *driver.Summary) error {
	f.output.add("run", result)
	if f.htmlPath == "" {
		return nil
	}
	var page bytes.Buffer
	if err := report.WriteHTML(&page, f.output.command.CommandPath(), result.String(), summary); err != nil {
		return err
	}
	return os.WriteFile(f.htmlPath, page.Bytes(), 0o644)
}

// benchOutput writes results to standard output, as text or JSON, and progress to standard error.
type benchOutput struct {
	command         *cobra.Command
	isJSON, isQuiet bool
	jsonPath        string
	document        map[string]any
}

func (o *benchOutput) addFlags(command *cobra.Command) {
	o.command, o.document = command, map[string]any{}
	command.Flags().BoolVar(&o.isJSON, "json", false, "print the results as one JSON object")
	command.Flags().StringVar(&o.jsonPath, "json-file", "", "also write that object to this file")
	command.Flags().BoolVarP(&o.isQuiet, "quiet", "q", false, "print no progress")
}

func (o *benchOutput) logf(format string, args ...any) {
	if !o.isQuiet {
		fmt.Fprintf(o.command.ErrOrStderr(), format+"\n", args...)
	}
}

func (o *benchOutput) logProgress(progress driver.Progress) {
	cluster := ""
	if status := progress.Cluster; status != nil {
		cluster = fmt.Sprintf("  nodes %d  partitions %d", status.ComputeNodeCount, status.PartitionCount)
	}
	o.logf("%4d s  offered %6d/s  goodput %6d/s  failed %d  p50 %8v  p99 %8v%s",
		progress.Elapsed/time.Second, progress.Offered, progress.Goodput, progress.Failed, progress.P50, progress.P99, cluster)
}

// add prints one section of the results, and keeps it under key for the JSON object.
func (o *benchOutput) add(key string, section fmt.Stringer) {
	o.document[key] = section
	if !o.isJSON {
		fmt.Fprintln(o.command.OutOrStdout(), strings.TrimSuffix(section.String(), "\n"))
	}
}

// addVerdict adds a checker's report, and returns an error if the check failed or could not be done.
func (o *benchOutput) addVerdict(verdict *check.Report, err error) error {
	if err != nil {
		return err
	}
	o.add("check", verdict)
	if !verdict.Passed() {
		return fmt.Errorf("the history violates %v", verdict.ViolatedRules())
	}
	return nil
}

// printResult prints the JSON object and returns err, the command's result.
func (o *benchOutput) printResult(err error) error {
	if !o.isJSON && o.jsonPath == "" {
		return err
	}
	o.document["ok"] = err == nil
	if err != nil {
		o.document["error"] = err.Error()
	}
	if o.jsonPath != "" {
		encoded, encodingErr := json.Marshal(o.document)
		err = errors.Join(err, encodingErr, os.WriteFile(o.jsonPath, encoded, 0o644))
	}
	if !o.isJSON {
		return err
	}
	encoder := json.NewEncoder(o.command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return errors.Join(err, encoder.Encode(o.document))
}
