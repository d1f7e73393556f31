package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"spate/internal/bench/queries"
)

func newQueriesCommand() *cobra.Command {
	var target benchTargetFlags
	var output benchOutput
	config := queries.NewConfig(nil)
	run := func(ctx context.Context) (err error) {
		if config.Endpoints, err = target.getEndpoints(); err != nil {
			return err
		}
		if !output.isJSON {
			config.OnResult = func(result queries.Result) { output.add("result", result) }
		}
		results, err := queries.Run(ctx, config)
		if output.isJSON {
			output.add("results", results)
		}
		return err
	}
	command := &cobra.Command{
		Use:   "queries",
		Short: "Time bulk loads, scans, reports and contended statements at several sizes, and check every result",
		Long: "Time bulk loads, scans, reports and contended statements at several sizes, and check every result.\n" +
			"The command replaces its tables, whose names start with query_. See docs/reference/benchmark.md.\n\nScenarios:\n  " +
			strings.Join(queries.ListScenarioNames(), "\n  "),
		Example: "  spate bench queries --data-dir spate-data --scenarios report,copy-narrow --rows 1000000",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return output.printResult(run(command.Context())) },
	}
	target.addFlags(command)
	output.addFlags(command)
	flags := command.Flags()
	flags.IntSliceVar(&config.RowCounts, "rows", config.RowCounts, "sizes at which each scenario runs")
	flags.StringSliceVar(&config.Scenarios, "scenarios", nil, "prefixes of the names of the scenarios to run (default: all)")
	flags.DurationVar(&config.Duration, "duration", config.Duration, "length of each measurement that repeats a statement")
	flags.Float64Var(&config.SaleRate, "sale-rate", config.SaleRate, "updates per second during the scenarios that read seats")
	flags.IntVar(&config.StreamCount, "streams", config.StreamCount, "connections of a parallel load")
	flags.IntVar(&config.WriterCount, "writers", config.WriterCount, "connections that claim rows, insert serial keys or update one row")
	flags.IntVar(&config.MaxConnectionCount, "max-connections", config.MaxConnectionCount, "bound on the scenario that opens one connection per 100 rows")
	return command
}
