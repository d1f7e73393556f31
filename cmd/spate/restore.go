package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"spate/internal/cluster"
	"spate/internal/history"
	"spate/internal/history/backup"
	"spate/internal/objstore"
	"spate/internal/ops/datadir"
	"spate/internal/ops/dev"
)

// restoreRows loads the backup at url into the running cluster of --data-dir.
func (f *backupFlags) restoreRows(ctx context.Context, client *backup.Client, url string) (_ *backup.Snapshot, err error) {
	if client.ClusterStore, client.Network, err = f.node.connect(ctx); err != nil {
		return nil, err
	}
	if client.Store, err = f.openStore(ctx, url); err != nil {
		return nil, err
	}
	return client.Restore(ctx)
}

// restoreFiles creates a cluster in --store, or else in the built-in store of output, from the backup at url.
func (f *backupFlags) restoreFiles(ctx context.Context, client *backup.Client, url string, output datadir.Directory) (snapshot *backup.Snapshot, err error) {
	target := f.node.store.Store
	if _, err := output.ReadStore(); !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(fmt.Errorf("--output-dir %s already has a cluster; use a new directory", output), err)
	} else if target.URL == "" && (len(target.Endpoints) > 0 || target.IsBuiltInStore) {
		return nil, errors.New("--store-endpoint and --stand-in need the new cluster's location as --store")
	}
	if _, err := output.CreateCredentials(); err != nil {
		return nil, err
	}
	if target.URL != "" {
		f.node.directory = output
		if datadir.OverlapsClusterObjects(url, target.URL) {
			return nil, fmt.Errorf("--store %s overlaps the backup: use another prefix or bucket", target.URL)
		}
	}
	if client.Store, err = f.openStore(ctx, url); err != nil {
		return nil, err
	}
	var corruption error
	createCluster := func(location datadir.Store) error {
		return output.InitializeStoreWith(ctx, location, func(store objstore.Store, identity *cluster.Identity) (err error) {
			client.ClusterStore = store
			if snapshot, err = client.RestoreFiles(ctx, identity); errors.Is(err, backup.ErrCorruptFile) {
				corruption, err = fmt.Errorf("the snapshot of %s is restored, but %w", snapshot.FormatTime(), err), nil
			}
			return err
		})
	}
	if target.URL != "" {
		err = createCluster(target)
		return snapshot, cmp.Or(err, corruption)
	}
	executable, err := os.Executable()
	if err == nil {
		err = dev.RunBuiltInStore(dev.Config{Executable: executable, Directory: output}, createCluster)
	}
	return snapshot, cmp.Or(err, corruption)
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore URL",
		Short: "Make a new cluster of a backup",
		Long: `With --output-dir, create a cluster from the files of a backup, in --store or else for 'spate dev'. Otherwise load
its rows, which is slower, into the running cluster of --data-dir. That must never have had a table, and all tables
appear at once. If the command is interrupted, run it again.

` + backupLocationHelp,
		Example: "  spate restore s3://backups/monday --output-dir new-data --store s3://tickets/restored",
		Args:    cobra.ExactArgs(1),
	}
	var flags backupFlags
	flags.addFlags(command)
	output := command.Flags().String("output-dir", "", "data directory of the cluster to create")
	at := command.Flags().String("at", "now", "restore the last snapshot up to this RFC 3339 time or timestamptz")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		ctx, url, start, client := command.Context(), arguments[0], time.Now(), newBackupClient(command, "%d of %d parts written\n")
		instant, err := parseInstant(*at)
		if err != nil {
			return err
		} else if instant != history.Latest {
			client.At = time.Unix(0, int64(instant))
		}
		var snapshot *backup.Snapshot
		if *output == "" {
			snapshot, err = flags.restoreRows(ctx, client, url)
		} else {
			snapshot, err = flags.restoreFiles(ctx, client, url, datadir.Directory(*output))
		}
		if err != nil {
			return fmt.Errorf("restore %s: %w", url, err)
		}
		fmt.Fprintf(command.OutOrStdout(), "Restored the snapshot of %s in %.1f s: %s.\n", snapshot.FormatTime(), time.Since(start).Seconds(), humanize.IBytes(snapshot.SizeBytes))
		return nil
	}
	return command
}
