package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"spate/internal/compute/backup"
	"spate/internal/objstore"
	"spate/internal/ops/datadir"
)

const backupLocationHelp = `URL is s3://bucket/prefix. By default it is on the servers of the cluster's own store. The command runs on a
machine that has the data directory and reaches the compute nodes.`

// backupFlags locates a cluster and a backup.
type backupFlags struct {
	node      nodeFlags
	endpoints []string
	directory datadir.Directory
}

func (f *backupFlags) register(command *cobra.Command) {
	registerDataDirectory(command, &f.node.directory)
	f.node.store.register(command, "s3://bucket/prefix of the cluster (default: the one given to 'spate init')")
	flags := command.Flags()
	flags.StringSliceVar(&f.endpoints, "backup-endpoint", nil, "URLs of other servers that hold the backup, used with the AWS credential chain")
	flags.StringVar((*string)(&f.directory), "backup-data-dir", "", "data directory of another cluster, whose store's servers hold the backup")
	command.MarkFlagsMutuallyExclusive("backup-endpoint", "backup-data-dir")
}

func (f *backupFlags) openStore(ctx context.Context, url string) (_ objstore.Store, err error) {
	location := datadir.Store{Endpoints: f.endpoints}
	if f.directory != "" {
		location, err = f.directory.ReadStore()
	} else if len(f.endpoints) == 0 {
		location, err = f.node.directory.ResolveStore(f.node.store.Store)
	}
	if err != nil {
		return nil, err
	}
	location.URL = url
	store, err := cmp.Or(f.directory, f.node.directory).OpenStore(ctx, location)
	if err != nil {
		return nil, err
	}
	return objstore.NewReliable(store), nil
}

// newBackupTool completes a command that copies a backup with run, and prints its progress every second.
func newBackupTool(command *cobra.Command, verb string, formatProgress func(backup.Progress) string,
	run func(*backup.Client, context.Context) (*backup.Manifest, error),
) *cobra.Command {
	var flags backupFlags
	flags.register(command)
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		ctx, url, start := command.Context(), arguments[0], time.Now()
		var reportedAt time.Time
		client := &backup.Client{
			ReportProgress: func(progress backup.Progress) {
				if time.Since(reportedAt) >= time.Second {
					reportedAt = time.Now()
					fmt.Fprintf(command.ErrOrStderr(), "%4.0f s  %s\n", time.Since(start).Seconds(), formatProgress(progress))
				}
			},
			ReportRestart: func(cause error) {
				fmt.Fprintf(command.ErrOrStderr(), "Starting again with a new snapshot: %v\n", cause)
			},
		}
		if client.ClusterStore, client.Network, err = flags.node.connect(ctx); err != nil {
			return err
		}
		if client.Store, err = flags.openStore(ctx, url); err != nil {
			return err
		}
		manifest, err := run(client, ctx)
		if err != nil {
			return fmt.Errorf("%s %s: %w", command.Name(), url, err)
		}
		fmt.Fprintf(command.OutOrStdout(), "%s the snapshot of %s in %.1f s: %d rows and index entries, %s.\n", verb,
			time.Unix(0, manifest.UnixNanos).UTC().Format("2006-01-02T15:04:05.000Z"), time.Since(start).Seconds(), manifest.EntryCount, humanize.IBytes(manifest.EntryBytes))
		return nil
	}
	return command
}

func newBackupCommand() *cobra.Command {
	return newBackupTool(&cobra.Command{
		Use:     "backup URL",
		Short:   "Copy a consistent snapshot of a running cluster",
		Long:    "Copy a consistent snapshot of a running cluster to an unused prefix. Transactions continue meanwhile.\n\n" + backupLocationHelp,
		Example: "  spate backup s3://backups/monday",
	}, "Stored", func(progress backup.Progress) string {
		return fmt.Sprintf("%s read, %d of %d indexes complete", humanize.IBytes(progress.EntryBytes), progress.Done, progress.Total)
	}, (*backup.Client).Create)
}

func newRestoreCommand() *cobra.Command {
	return newBackupTool(&cobra.Command{
		Use:   "restore URL",
		Short: "Load a backup into a new, running cluster",
		Long: `Load a backup into a running cluster that has never had a table. All tables appear at once, at the end.
If the command is interrupted, run it again.

` + backupLocationHelp,
		Example: "  spate restore s3://backups/monday --data-dir new-data --backup-data-dir spate-data",
	}, "Restored", func(progress backup.Progress) string {
		return fmt.Sprintf("%d of %d chunks written", progress.Done, progress.Total)
	}, (*backup.Client).Restore)
}
