package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"

	"spate/internal/objstore"
	"spate/internal/ops/datadir"
	"spate/internal/ops/dev"
	"spate/internal/ops/upgrade"
)

// runAsMember calls run with a context that ends with the generation of the process, which is no error.
func (f *nodeFlags) runAsMember(ctx context.Context, store objstore.Store, run func(context.Context, *upgrade.Member) error) error {
	generation, err := f.directory.ReadGeneration()
	if err != nil {
		return err
	}
	member, err := upgrade.NewMember(ctx, store, generation, slog.Default())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(member.Run(ctx)) }()
	if err = run(ctx, member); errors.Is(context.Cause(ctx), upgrade.ErrRetired) {
		slog.Info("exiting", "cause", upgrade.ErrRetired)
		return nil
	}
	return err
}

// upgradeFlags holds the flags of `spate upgrade` and `spate upgrade prepare`.
type upgradeFlags struct {
	directory, output  datadir.Directory
	rotatesCredentials bool
}

func (f *upgradeFlags) addFlags(command *cobra.Command) {
	registerDataDirectory(command, &f.directory)
	command.Flags().BoolVar(&f.rotatesCredentials, "new-credentials", false, "give the new processes new certificates, a new admin token and a new password for the role spate")
}

func (f *upgradeFlags) prepareUpgrade(ctx context.Context, store objstore.Store) error {
	generation := fmt.Sprintf("%016x", rand.Uint64())
	switch isDev := dev.IsRunning(f.directory); {
	case isDev && f.output != "":
		return errors.New("`spate dev` keeps its data directory, so it takes no --output-dir")
	case !isDev && f.output == "":
		return fmt.Errorf("no `spate dev` runs on %s, so pass the data directory of the new processes as --output-dir", f.directory)
	case !isDev:
		return f.directory.PrepareUpgrade(ctx, store, generation, f.output, f.rotatesCredentials, func() error { return nil })
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return dev.PrepareUpgrade(ctx, f.directory, store, generation, executable, f.rotatesCredentials)
}

func (f *upgradeFlags) completeUpgrade(ctx context.Context, command *cobra.Command) error {
	store, err := f.directory.OpenStoreForUpgrade(ctx)
	if err != nil {
		return err
	}
	pending, err := upgrade.ReadPending(ctx, store)
	if errors.Is(err, upgrade.ErrNotPrepared) && dev.IsRunning(f.directory) {
		if err = f.prepareUpgrade(ctx, store); err == nil {
			pending, err = upgrade.ReadPending(ctx, store)
		}
	} else if err == nil && f.rotatesCredentials {
		err = errors.New("the upgrade is prepared already, so --new-credentials has no effect; omit it, or run `spate upgrade abandon` first")
	}
	if err != nil {
		return err
	}
	if err := upgrade.Complete(ctx, store, pending, func(reason string) { fmt.Fprintf(command.ErrOrStderr(), "Waiting for %s.\n", reason) }); err != nil {
		return err
	}
	return dev.WaitForHandover(ctx, f.directory, pending.Generation)
}

func newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "upgrade",
		Short: "Hand a running cluster over to processes of a new build",
		Long: `Hand a running cluster over to processes of this build. The new ones start and load their caches, the old ones finish
their requests and are fenced, and clients reconnect once. For 'spate dev', this command does all of that. Otherwise run
'spate upgrade prepare' and start the new processes first. If the command is interrupted, run it again.`,
		Example: "  /opt/spate-2/spate upgrade",
		Args:    cobra.NoArgs,
	}
	var flags upgradeFlags
	flags.addFlags(command)
	timeout := command.Flags().Duration("timeout", 10*time.Minute, "how long to wait for the new processes")
	command.RunE = func(*cobra.Command, []string) error {
		ctx, cancel := context.WithTimeoutCause(command.Context(), *timeout, fmt.Errorf("--timeout %v has passed", *timeout))
		defer cancel()
		if err := flags.completeUpgrade(ctx, command); err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), "The new processes serve the cluster.")
		return nil
	}
	command.AddCommand(newUpgradePrepareCommand(), newUpgradeAbandonCommand())
	return command
}

func newUpgradePrepareCommand() *cobra.Command {
	command := &cobra.Command{Use: "prepare", Short: "Create the data directory with which processes of this build wait to take over", Args: cobra.NoArgs}
	var flags upgradeFlags
	flags.addFlags(command)
	command.Flags().StringVar((*string)(&flags.output), "output-dir", "", "new data directory for the new processes; not for 'spate dev'")
	command.RunE = func(*cobra.Command, []string) error {
		store, err := flags.directory.OpenStoreForUpgrade(command.Context())
		if err == nil {
			err = flags.prepareUpgrade(command.Context(), store)
		}
		if err == nil && flags.output == "" {
			fmt.Fprintln(command.OutOrStdout(), "`spate dev` starts the new processes. Switch to them with `spate upgrade`.")
		} else if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Copy %s to each machine, and start the new processes with it. Then run:\n  spate upgrade --data-dir %[1]s\n", flags.output)
		}
		return err
	}
	return command
}

func newUpgradeAbandonCommand() *cobra.Command {
	command := &cobra.Command{Use: "abandon", Short: "End an upgrade before its switch; the new processes exit", Args: cobra.NoArgs}
	var directory datadir.Directory
	registerDataDirectory(command, &directory)
	command.RunE = func(*cobra.Command, []string) error {
		store, err := directory.OpenStoreForUpgrade(command.Context())
		if err == nil {
			err = upgrade.Abandon(command.Context(), store)
		}
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), "Abandoned the upgrade. The new processes exit.")
		}
		return err
	}
	return command
}
