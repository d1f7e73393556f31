package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"spate/internal/base/hlc"
	"spate/internal/history"
	"spate/internal/history/branch"
	"spate/internal/objstore"
	"spate/internal/ops/admin"
	"spate/internal/ops/datadir"
)

// historyPeriod is the flag --history.
type historyPeriod struct{ time.Duration }

func (p *historyPeriod) Type() string { return "duration" }

func (p *historyPeriod) Set(text string) (err error) {
	if p.Duration, err = time.ParseDuration(text); err != nil || p.Duration < 0 {
		return errors.New("expected a duration such as 24h or 90m, or 0")
	}
	return nil
}

func (p *historyPeriod) addFlags(command *cobra.Command) {
	p.Duration = history.DefaultPeriod
	command.Flags().Var(p, "history", "how far back 'spate branch create --at' reaches; 0 discards the history")
}

func describeHistory(status admin.History) string {
	text := "history is off"
	if !status.Start.IsZero() {
		// Rounding up keeps the printed time within the history.
		start := status.Start.Add(time.Second - 1).Local().Format(time.RFC3339)
		text = "history since " + start
		if status.ObjectCount > 0 {
			text += fmt.Sprintf(" takes %s in %d objects", humanize.IBytes(uint64(status.SizeBytes)), status.ObjectCount)
		}
	} else if status.PeriodSeconds > 0 {
		text = "no history is available; see the controller's log"
	}
	if status.BranchCount > 0 {
		text += "; " + english.Plural(status.BranchCount, "branch", "branches")
		if status.BranchPinnedBytes > 0 {
			text += fmt.Sprintf(", with %s of replaced files", humanize.IBytes(uint64(status.BranchPinnedBytes)))
		}
	}
	return text
}

func parseInstant(text string) (hlc.Timestamp, error) {
	if text == "now" {
		return history.Latest, nil
	}
	// A timestamptz is printed with a space, and without the minutes of a whole-hour offset.
	normalized := strings.Replace(text, " ", "T", 1)
	instant, err := time.Parse(time.RFC3339, normalized)
	if err != nil {
		instant, err = time.Parse("2006-01-02T15:04:05Z07", normalized)
	}
	switch {
	case err != nil:
		return 0, fmt.Errorf("--at is %q: expected an RFC 3339 time such as 2027-03-01T09:59:30Z, or a timestamptz such as '2027-03-01 10:59:30.5+01'", text)
	case instant.After(time.Now()):
		return 0, fmt.Errorf("--at %s is in the future; it is now %s", text, time.Now().Format(time.RFC3339))
	case instant.Before(time.Unix(0, 0)):
		return 0, nil
	}
	return hlc.Timestamp(instant.UnixNano()), nil
}

func newBranchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "branch",
		Short: "Create, list and delete writable copies of a cluster that share its files",
		Long: `A branch is a separate cluster that starts with the data of one instant of its parent, and reads the parent's
files in place. These commands use the parent's data directory and its storage.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newBranchCreateCommand(), newBranchListCommand(), newBranchDeleteCommand())
	return command
}

func newBranchCreateCommand() *cobra.Command {
	var directory datadir.Directory
	command := &cobra.Command{
		Use: "create NAME --output-dir DIR", Short: "Create a branch as of now, or of an instant in the history", Args: cobra.ExactArgs(1),
		Example: "  spate branch create undo --at 2027-03-01T09:59:30Z --output-dir undo-data\n  spate dev --data-dir undo-data --port 5434 --admin-port 8434",
	}
	registerDataDirectory(command, &directory)
	at := command.Flags().String("at", "now", "RFC 3339 time or timestamptz within the history that 'spate status' shows")
	output := command.Flags().String("output-dir", "", "new data directory for the branch's credentials and settings")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if *output == "" {
			return errors.New("pass the branch's new data directory as --output-dir")
		}
		instant, instantErr := parseInstant(*at)
		store, storeErr := directory.ReadStore()
		if err := errors.Join(instantErr, storeErr); err != nil {
			return err
		}
		if err := directory.CreateBranch(command.Context(), store, arguments[0], instant, datadir.Directory(*output)); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Created branch %s. Only the role spate has a password in it, which is new. Run it with:\n  spate dev --data-dir %s --port 0 --admin-port 0\n", arguments[0], *output)
		return nil
	}
	return command
}

// newParentStoreCommand completes a command that uses the storage of the cluster in --data-dir.
func newParentStoreCommand(command *cobra.Command, run func(parent objstore.Store, arguments []string) error) *cobra.Command {
	var directory datadir.Directory
	registerDataDirectory(command, &directory)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		store, err := directory.ReadStore()
		if err != nil {
			return err
		}
		parent, err := directory.OpenOwnStore(command.Context(), store)
		if err != nil {
			return err
		}
		return run(parent, arguments)
	}
	return command
}

func newBranchListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the branches of a cluster", Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print one JSON array")
	return newParentStoreCommand(command, func(parent objstore.Store, _ []string) error {
		branches, err := branch.List(command.Context(), parent)
		if err != nil {
			return err
		} else if *isJSON {
			return writeJSON(command.OutOrStdout(), branches)
		}
		table := newTable(command.OutOrStdout(), "NAME\tSTATE\tAT\tCREATED\tPREFIX")
		for _, entry := range branches {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", entry.Name, entry.State, entry.At.Local().Format(time.RFC3339Nano), entry.CreatedAt.Local().Format(time.RFC3339), entry.Prefix)
		}
		return table.Flush()
	})
}

func newBranchDeleteCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete NAME", Short: "Delete a branch and all its data; stop its processes first", Args: cobra.ExactArgs(1)}
	return newParentStoreCommand(command, func(parent objstore.Store, arguments []string) error {
		if err := branch.Delete(command.Context(), parent, arguments[0]); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Deleted branch %s.\n", arguments[0])
		return nil
	})
}
