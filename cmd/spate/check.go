package main

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"spate/internal/bench/appendload"
	"spate/internal/bench/onsale"
	"spate/internal/check/listappend"
)

func newCheckCommand() *cobra.Command {
	var target benchTargetFlags
	var output benchOutput
	var level appendLevelFlag
	config := onsale.NewConfig(nil, "")
	run := func(command *cobra.Command, history string) error {
		info, err := os.Stat(history)
		if err != nil {
			return fmt.Errorf("%w; HISTORY is the --history path of a `spate bench` run", err)
		}
		if config.Endpoints, err = target.getEndpoints(); err != nil {
			return err
		}
		config.HistoryDirectory = history
		if err := config.Validate(); err != nil {
			return err
		}
		if !info.IsDir() {
			return output.addVerdict(appendload.Check(command.Context(), config.Endpoints, history, config.Parallelism, level.getLevel()))
		}
		return output.addVerdict(onsale.Check(command.Context(), config))
	}
	command := &cobra.Command{
		Use:   "check HISTORY",
		Short: "Check a recorded history against the database",
		Long: `Check a recorded history against the final state of the database.

HISTORY is the directory that "spate bench onsale" wrote, or the file that "spate bench append"
wrote. The database may have been killed and restarted since, but no workload may be running.`,
		Example: "  spate check spate-history --data-dir spate-data",
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, args []string) error { return output.printResult(run(command, args[0])) },
	}
	target.addFlags(command)
	registerCheckFlags(command, &config)
	command.Flags().TimeVar(&config.BackupTime, "backup-time", time.Time{}, []string{time.RFC3339},
		"for an on-sale in a restored database: the time of its snapshot, after which commits may be absent")
	level.addFlags(command)
	output.addFlags(command)
	return command
}

func registerCheckFlags(command *cobra.Command, config *onsale.Config) {
	command.Flags().IntVar(&config.Parallelism, "parallelism", config.Parallelism, "connections that load or read the tables")
	command.Flags().DurationVar(&config.ClockSkew, "clock-skew", 0, "bound on the clock difference between the machines that recorded the history without --clock-url")
}

// appendLevelFlag selects the consistency level of a list-append check.
type appendLevelFlag struct{ isStrict bool }

func (f *appendLevelFlag) addFlags(command *cobra.Command) {
	command.Flags().BoolVar(&f.isStrict, "strict", false, "require a list-append history to be strictly serializable, which Spate does not promise")
}

func (f *appendLevelFlag) getLevel() listappend.Level {
	if f.isStrict {
		return listappend.Strict
	}
	return listappend.FreshReads
}
