package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
)

func newTableCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "table DIRECTORY [PATTERN...]",
		Short: "Merge the results of one spike into a table with a row per second and per phase",
		Long: `Merge the results of one spike into a table with a row per second and per phase.

Each PATTERN is a regular expression for the start of KIND/SERIES. With patterns, the columns are their sums,
largest sources, and largest values of their last submatch. KIND is node, cluster, storage, client (its proxy),
control, or a role plus "-machine". SERIES has no prefix "spate_" and no quotes. Counters are rates per second.`,
		Example: `  sampler table results 'node/objstore_requests_total\{operation=(\w+)' storage/storage_suspicions`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			r, err := readResults(arguments[0])
			if err != nil {
				return err
			}
			var columns []column
			for _, text := range arguments[1:] {
				if _, err := regexp.Compile(text); err != nil {
					return err
				}
				columns = append(columns, r.newColumn(text, text, formatTotal), r.newColumn("SOURCES", text, formatSources), r.newColumn("GROUPS", text, formatGroups))
			}
			if columns == nil {
				columns = r.listDefaultColumns()
			}
			return r.writeTable(command.OutOrStdout(), columns)
		},
	}
}

// column formats a figure of the run's seconds [start, end).
type column struct {
	header     string
	formatCell func(start, end int) string
}

func (r *results) newColumn(header, pattern string, format func(sum aggregate, seconds float64) string) column {
	selected := newSelector(regexp.MustCompile(pattern))
	return column{header, func(start, end int) string { return format(r.sumSeries(selected, start, end), float64(end-start)) }}
}

func formatNumber(value float64) string {
	if value < 10 {
		return strings.TrimSuffix(fmt.Sprintf("%.2f", value), ".00")
	}
	return fmt.Sprintf("%.0f", value)
}

func formatLargest(values map[string]float64, seconds float64, count int) string {
	names := slices.SortedFunc(maps.Keys(values), func(a, b string) int { return cmp.Or(cmp.Compare(values[b], values[a]), cmp.Compare(a, b)) })
	names = names[:min(len(names), count)]
	for i, name := range names {
		names[i] += "=" + formatNumber(values[name]/seconds)
	}
	return cmp.Or(strings.Join(names, ","), "-")
}

func formatTotal(sum aggregate, seconds float64) string { return formatNumber(sum.total / seconds) }

func formatSources(sum aggregate, seconds float64) string {
	return formatLargest(sum.bySource, seconds, 2)
}

func formatGroups(sum aggregate, seconds float64) string {
	return formatLargest(sum.byGroup, seconds, 4)
}

func formatIdleAndSteal(sum aggregate, _ float64) string {
	return fmt.Sprintf("%.0f/%.0f", 100*sum.byGroup["idle"]/sum.total, 100*sum.byGroup["steal"]/sum.total)
}

func (r *results) listDefaultColumns() []column {
	const (
		slowSeconds = `client/proxy_slow_cause_seconds_total\{.*`
		serverCPU   = `\w+-machine/process_cpu_total\{command=(compute|proxy|storage|controller|agent),`
	)
	serverSelector := newSelector(regexp.MustCompile(serverCPU))
	columns := []column{
		r.newColumn("NODES", `cluster/cluster_nodes\{role=compute,state=serving`, formatTotal),
		r.newColumn("STARTING", `cluster/cluster_starting_nodes`, formatTotal),
		r.newColumn("MOVES", `cluster/cluster_moves`, formatTotal),
		r.newColumn("SPLITS", `cluster/cluster_splits`, formatTotal),
		r.newColumn("SEALS", `cluster/cluster_seals`, formatTotal),
		r.newColumn("PUT", `\w+/objstore_(requests|retries|hedges)_total\{operation=put`, formatTotal),
		r.newColumn("DELETE_CALLS", `\w+/objstore_(requests|retries|hedges)_total\{operation=delete`, formatTotal),
		r.newColumn("GET", `\w+/objstore_(requests|retries|hedges)_total\{operation=get`, formatTotal),
		{"CPU_µs", func(start, end int) string {
			offered, _ := r.countRequests(start, end)
			return formatNumber(1e6 * r.sumSeries(serverSelector, start, end).total / float64(max(offered, 1)))
		}},
	}
	for _, role := range []string{"compute", "storage", "client"} {
		columns = append(columns, r.newColumn(strings.ToUpper(role), role+`-machine/cpu_([a-z]+)_total`, formatIdleAndSteal))
	}
	return append(columns,
		r.newColumn("SLOW_SECONDS", slowSeconds+`cause=(\w+)`, formatGroups),
		r.newColumn("SLOW_NODES", slowSeconds+`node=(\w+)`, formatGroups),
		r.newColumn("STOLEN_CORES", `\w+-machine/cpu_steal_total`, formatSources),
		r.newColumn("SERVER_CORES", serverCPU, formatGroups))
}

func (r *results) countRequests(start, end int) (offered, goodput int) {
	for _, second := range r.Run.Timeline[start:end] {
		offered, goodput = offered+second.Offered, goodput+second.Goodput
	}
	return offered, goodput
}

func formatLatency(milliseconds any) string {
	if value, ok := milliseconds.(float64); ok {
		return formatNumber(value)
	}
	return fmt.Sprint(milliseconds)
}

func (r *results) writeTable(output io.Writer, columns []column) error {
	fmt.Fprintln(output, "# Means per second. P99 is in ms; WINDOW is the worst class's in the 5 s from there. A role's column is its idle/steal percent.")
	table := tabwriter.NewWriter(output, 0, 0, 1, ' ', 0)
	fmt.Fprint(table, "SECOND\tOFFERED\tGOODPUT\tP99\tWINDOW")
	for _, c := range columns {
		fmt.Fprint(table, "\t", c.header)
	}
	writeRow := func(label, p99, windowP99 any, start, end int) {
		offered, goodput := r.countRequests(start, end)
		fmt.Fprintf(table, "\n%v\t%d\t%d\t%s\t%s", label, offered/(end-start), goodput/(end-start), formatLatency(p99), formatLatency(windowP99))
		for _, c := range columns {
			fmt.Fprint(table, "\t", c.formatCell(start, end))
		}
	}
	for i, second := range r.Run.Timeline {
		var windowP99 any = "-"
		if i < len(r.Run.WindowP99s) {
			windowP99 = r.Run.WindowP99s[i]
		}
		writeRow(i, second.P99, windowP99, i, i+1)
	}
	profile, start := r.Run.Options.Profile, 0
	names := [...]string{"lead", "ramp", "peak"}
	for i, duration := range [...]time.Duration{profile.Lead, profile.Ramp, profile.Hold} {
		end := min(start+int(duration.Seconds()), len(r.Run.Timeline))
		if start < end {
			writeRow(names[i], "-", "-", start, end)
		}
		start = end
	}
	fmt.Fprintln(table)
	return table.Flush()
}
