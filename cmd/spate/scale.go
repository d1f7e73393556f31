package main

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"spate/internal/ops/admin"
)

// timeFlag is a flag such as 2027-03-05T10:00:00+01:00, "2027-03-05 10:00" in local time, or 90m from now.
type timeFlag struct{ value *time.Time }

func (f timeFlag) Type() string   { return "time" }
func (f timeFlag) String() string { return "" }

func (f timeFlag) Set(text string) error {
	if offset, err := time.ParseDuration(text); err == nil {
		*f.value = time.Now().Add(offset)
		return nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime, "2006-01-02 15:04"} {
		if parsed, err := time.ParseInLocation(layout, text, time.Local); err == nil {
			*f.value = parsed
			return nil
		}
	}
	return errors.New(`expected a time such as 2027-03-05T10:00:00+01:00 or "2027-03-05 10:00", or a duration from now such as 90m`)
}

func newScaleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scale {N | auto | --min N [--from TIME] --until TIME [--spread KEY]...}",
		Short: "Pin the number of compute nodes, return it to the autoscaler, or raise its minimum for a period",
		Example: `  spate scale 12
  spate scale auto
  spate scale --min 100 --from "2027-03-05 09:55" --until "2027-03-05 12:00" --spread shows/7`,
		Args: cobra.MaximumNArgs(1),
	}
	floor := admin.NodeFloor{From: time.Now()}
	flags := command.Flags()
	flags.Uint32Var(&floor.NodeCount, "min", 0, "least number of compute nodes during the period; autoscaling stays on; 0 removes all periods")
	flags.Var(timeFlag{&floor.From}, "from", "when those nodes must be ready: RFC 3339, local 'YYYY-MM-DD HH:MM', or a duration from now (default: now)")
	flags.Var(timeFlag{&floor.Until}, "until", "end of the period, in the same forms")
	flags.StringArrayVar(&floor.Spread, "spread", nil, "key prefix, as TABLE/VALUE, whose rows are divided among the nodes and cached in advance; repeatable")
	return newAdminCommand(command, func(client *admin.Client, arguments []string) error {
		hasFloor, hasPeriod := flags.Changed("min"), flags.Changed("from") || flags.Changed("until") || flags.Changed("spread")
		switch {
		case hasFloor == (len(arguments) == 1):
			return errors.New("expected exactly one of a node count, auto and --min")
		case hasPeriod && floor.NodeCount == 0:
			return errors.New("--from, --until and --spread need a positive --min")
		case floor.NodeCount > 0 && !flags.Changed("until"):
			return errors.New("--min needs --until")
		case hasFloor:
			return client.Run(command.Context(), "floor", admin.Command{Floor: floor})
		}
		count, err := strconv.ParseUint(arguments[0], 10, 32)
		if arguments[0] != "auto" && (err != nil || count == 0) {
			return fmt.Errorf("node count is %q: expected a positive integer or auto", arguments[0])
		}
		if err := client.Run(command.Context(), "scale", admin.Command{NodeCount: uint32(count)}); err != nil || count == 0 {
			return err
		}
		warnOfOverriddenFloors(command, client, int(count))
		return nil
	})
}

// warnOfOverriddenFloors ignores a failure to get the status, because the count has been pinned.
func warnOfOverriddenFloors(command *cobra.Command, client *admin.Client, pinnedNodeCount int) {
	status, err := client.GetStatus(command.Context())
	if err != nil {
		return
	}
	for _, floor := range status.NodeFloors {
		if int(floor.NodeCount) > pinnedNodeCount {
			command.PrintErrln("warning:", describeFloor(floor, pinnedNodeCount))
		}
	}
}
