package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"spate/internal/base/delay"
	"spate/internal/bench/driver"
	"spate/internal/ops/admin"
	"spate/internal/ops/datadir"
)

// adminFlags locates the admin API of a cluster.
type adminFlags struct {
	directory datadir.Directory
	url       string
}

func (f *adminFlags) addFlags(command *cobra.Command) {
	registerDataDirectory(command, &f.directory)
	command.Flags().StringVar(&f.url, "admin-url", "", "URL of a proxy's --admin-listen (default: the one that 'spate dev' or 'spate init' recorded)")
}

func (f *adminFlags) newClient() (*admin.Client, error) {
	secrets, err := f.directory.ReadSecrets()
	if err != nil {
		return nil, err
	}
	clientTLS, err := f.directory.ReadClientTLS()
	if err != nil {
		return nil, err
	}
	url := f.url
	if url == "" {
		recorded, err := os.ReadFile(f.directory.Join(datadir.AdminURLFile))
		if err != nil {
			return nil, fmt.Errorf("%w; start `spate dev` on that directory, pass --admin-url, or record one with `spate init --admin-url`", err)
		}
		url = strings.TrimSpace(string(recorded))
	}
	return &admin.Client{URL: url, Token: secrets.AdminToken, HTTP: &http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS}}}, nil
}

// newAdminCommand completes a command that talks to a cluster.
func newAdminCommand(command *cobra.Command, run func(client *admin.Client, arguments []string) error) *cobra.Command {
	var flags adminFlags
	flags.addFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		client, err := flags.newClient()
		if err != nil {
			return err
		}
		return run(client, arguments)
	}
	return command
}

func writeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

func newTable(output io.Writer, header string) *tabwriter.Writer {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, header)
	return table
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the nodes, partitions and load of a cluster", Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print one JSON object")
	return newAdminCommand(command, func(client *admin.Client, _ []string) error {
		status, err := client.GetStatus(command.Context())
		if err != nil {
			return err
		} else if *isJSON {
			return writeJSON(command.OutOrStdout(), status)
		}
		return writeStatus(command.OutOrStdout(), status)
	})
}

func describeFloor(floor admin.NodeFloor, pinnedNodeCount int) string {
	text := fmt.Sprintf("at least %d compute nodes from %s until %s", floor.NodeCount, floor.From.Local().Format(time.RFC3339), floor.Until.Local().Format(time.RFC3339))
	if pinnedNodeCount != 0 && pinnedNodeCount < int(floor.NodeCount) {
		text += fmt.Sprintf(": OVERRIDDEN by the pinned count of %d until `spate scale auto`", pinnedNodeCount)
	}
	return text
}

func writeStatus(output io.Writer, status *admin.Status) error {
	const shownDecisionCount = 5
	table := newTable(output, "ROLE\tID\tSTATE\tPID\tPARTITIONS\tDATA\tREQUESTS/S\tLOAD\tMEMORY\tADDRESS\tZONE")
	for _, node := range status.Nodes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t", node.Role, node.ID, node.State, node.PID)
		if node.Role == admin.RoleCompute {
			fmt.Fprintf(table, "%d\t%s\t%.0f\t%.2f\t%s\t%s", node.PartitionCount, humanize.IBytes(uint64(node.SizeBytes)), node.RequestRate, node.Load, humanize.IBytes(uint64(node.MemoryBytes)), node.Address)
		} else {
			fmt.Fprint(table, "\t\t\t\t\t")
		}
		fmt.Fprintf(table, "\t%s\n", node.Zone)
	}
	scaling := fmt.Sprintf("%d to %d compute nodes", status.MinNodes, status.MaxNodes)
	if status.PinnedNodeCount != 0 {
		scaling = fmt.Sprintf("pinned to %d compute nodes", status.PinnedNodeCount)
	}
	counters := status.Counters
	fmt.Fprintf(table, "\n%d partitions; %s; %d moves, %d splits, %d merges, %d seals\n",
		status.PartitionCount, scaling, counters["moves"], counters["splits"], counters["merges"], counters["seals"])
	for _, floor := range status.NodeFloors {
		fmt.Fprintln(table, describeFloor(floor, status.PinnedNodeCount))
	}
	fmt.Fprintf(table, "%d commits on one node, %d on several\n", counters["single_node_commits"], counters["multi_node_commits"])
	fmt.Fprintln(table, describeHistory(status.History))
	if status.StorageError != "" {
		fmt.Fprintln(table, "ERROR:", status.StorageError)
	}
	for _, decision := range status.Decisions[max(len(status.Decisions)-shownDecisionCount, 0):] {
		fmt.Fprintf(table, "%s  %s: %s\n", decision.Time.Local().Format("15:04:05"), decision.Action, decision.Reason)
	}
	return table.Flush()
}

// newStatusPoller adapts getStatus to the samples that a benchmark run records.
func newStatusPoller(getStatus func(context.Context) (*admin.Status, error)) func(context.Context) (driver.ClusterStatus, error) {
	var reportedUntil time.Time
	isFirst := true
	return func(ctx context.Context) (driver.ClusterStatus, error) {
		status, err := getStatus(ctx)
		if err != nil {
			return driver.ClusterStatus{}, err
		}
		var loads []float64
		for _, node := range status.ListNodes(admin.RoleCompute, admin.StateServing) {
			loads = append(loads, node.Load)
		}
		sample := driver.ClusterStatus{PartitionCount: status.PartitionCount, Counters: status.Counters}
		sample.SetNodeLoads(loads)
		sample.SlowRequests, reportedUntil = admin.SumSlowRequests(status.SlowRequests, reportedUntil)
		if isFirst { // those requests preceded the run
			sample.SlowRequests, isFirst = delay.Report{}, false
		}
		for _, usage := range status.GetStorageUsage() {
			sample.StorageDollars += usage.Dollars
		}
		return sample, nil
	}
}
