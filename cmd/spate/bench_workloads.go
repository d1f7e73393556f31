package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"spate/internal/bench/appendload"
	"spate/internal/bench/driver"
	"spate/internal/bench/hotrow"
)

// steadyLoadFlags selects a closed loop, or an open loop at a constant rate.
type steadyLoadFlags struct {
	rate     float64
	duration time.Duration
}

func (f *steadyLoadFlags) addFlags(command *cobra.Command, defaults driver.Options) {
	command.Flags().Float64Var(&f.rate, "rate", 0, "requests per second, in an open loop (default: a closed loop that saturates the connections)")
	command.Flags().DurationVar(&f.duration, "duration", defaults.Profile.GetDuration(), "length of the run")
}

func (f *steadyLoadFlags) applyToOptions(options *driver.Options) {
	options.Profile.Hold = f.duration
	if f.rate != 0 {
		options.Profile, options.IsClosedLoop = driver.NewSteadyProfile(f.rate, f.duration), false
	}
}

func newHotRowCommand() *cobra.Command {
	var common benchRunFlags
	var load steadyLoadFlags
	config := hotrow.NewConfig(nil)
	run := func(ctx context.Context) (err error) {
		load.applyToOptions(&config.Driver)
		if config.Endpoints, err = common.connect(); err != nil {
			return err
		}
		summary, verdict, err := hotrow.Run(ctx, config)
		if summary == nil {
			return err
		}
		runErr := summary.Err()
		if runErr == nil && config.IsSpanning && config.ReadsPerDecrement == 0 {
			runErr = summary.CheckSpanning(1)
		}
		return errors.Join(common.addRun(summary, summary), runErr, common.output.addVerdict(verdict, err))
	}
	command := &cobra.Command{
		Use:     "hotrow",
		Short:   "Decrement one row from many connections, and check every result",
		Example: "  spate bench hotrow --data-dir spate-data --connections 4000 --span",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return common.output.printResult(run(command.Context()))
		},
	}
	common.addFlags(command, &config.Driver, "connections")
	load.addFlags(command, config.Driver)
	flags := command.Flags()
	flags.BoolVar(&config.IsExact, "exact", false, "return the counter's new value from each transaction")
	flags.BoolVar(&config.IsSpanning, "span", false, "also insert a row into another partition in each transaction")
	flags.IntVar(&config.PartitionCount, "partitions", config.PartitionCount, "on Spate, partitions that receive the rows of --span")
	flags.Int64Var(&config.ReadsPerDecrement, "reads-per-decrement", 0,
		"with --span, transactions that only read the counter and refer to it by a foreign key, for each one that decrements it")
	flags.Int64Var(&config.Stock, "stock", config.Stock, "initial value of the counter; set it low to test the sale of the last unit")
	return command
}

func newAppendCommand() *cobra.Command {
	var common benchRunFlags
	var load steadyLoadFlags
	var level appendLevelFlag
	var skipCheck bool
	config := appendload.NewConfig(nil, defaultHistoryDirectory+"/append.json")
	run := func(ctx context.Context) (err error) {
		load.applyToOptions(&config.Driver)
		if config.Endpoints, err = common.connect(); err != nil {
			return err
		}
		summary, err := appendload.Run(ctx, config)
		if err != nil {
			return err
		}
		runErr := errors.Join(common.addRun(summary, summary), summary.Err())
		if skipCheck {
			return runErr
		}
		if ctx.Err() != nil {
			return fmt.Errorf("interrupted before the check: run `spate check %s`", config.HistoryPath)
		}
		const parallelism = 16
		return errors.Join(runErr, common.output.addVerdict(appendload.Check(ctx, config.Endpoints, config.HistoryPath, parallelism, level.getLevel())))
	}
	command := &cobra.Command{
		Use:     "append",
		Short:   "Run list-append transactions and check them for serializability and stale reads",
		Example: "  spate bench append --data-dir spate-data --duration 1m --keys 64",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return common.output.printResult(run(command.Context()))
		},
	}
	common.addFlags(command, &config.Driver, "connections")
	load.addFlags(command, config.Driver)
	level.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&config.HistoryPath, "history", config.HistoryPath, "file of the recorded history")
	flags.BoolVar(&skipCheck, "no-check", false, "only record the history, for a later \"spate check\"")
	flags.IntVar(&config.KeyCount, "keys", config.KeyCount, "keys in use at a time; fewer keys mean more conflicts")
	flags.IntVar(&config.ListLength, "list-length", config.ListLength, "mean number of attempted appends after which keys are replaced")
	flags.IntVar(&config.MaxOperationCount, "max-operations", config.MaxOperationCount, "most operations in one transaction")
	flags.Float64Var(&config.InteractiveShare, "interactive-share", config.InteractiveShare, "share of transactions that use BEGIN and COMMIT")
	flags.IntVar(&config.PartitionCount, "partitions", config.PartitionCount, "on Spate, partitions over which the keys are spread")
	return command
}
