package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"spate/internal/cluster"
	"spate/internal/compute/backup"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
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

// checkTarget returns an error if a backup at url would share a prefix with the objects of a cluster that f names. The deletion of
// either would then destroy the other.
func (f *backupFlags) checkTarget(ctx context.Context, url string) error {
	location, err := f.node.directory.ResolveStore(f.node.store.Store)
	if err != nil {
		return err
	}
	clusterURLs := []string{location.URL}
	if f.directory != "" {
		if location, err = f.directory.ReadStore(); err != nil {
			return err
		}
		clusterURLs = append(clusterURLs, location.URL)
	}
	for _, clusterURL := range clusterURLs {
		if !overlapsClusterObjects(url, clusterURL) {
			continue
		}
		// Other servers can have a bucket of the same name, and the same servers can have other addresses.
		store, err := f.openStore(ctx, clusterURL)
		if err != nil {
			return err
		}
		if _, err := store.Head(ctx, cluster.RootName); err == nil {
			return fmt.Errorf("backup URL %s overlaps the objects of the cluster in %s: use another prefix or bucket", url, clusterURL)
		} else if !errors.Is(err, objstore.ErrNotFound) && !errors.Is(err, objstore.ErrRejected) {
			return fmt.Errorf("check whether backup URL %s overlaps the cluster in %s: %w", url, clusterURL, err)
		}
	}
	return nil
}

// overlapsClusterObjects reports whether url is clusterURL, contains it, or has a prefix under which that cluster stores objects.
func overlapsClusterObjects(url, clusterURL string) bool {
	bucket, prefix := objstore.SplitURL(url)
	clusterBucket, clusterPrefix := objstore.SplitURL(clusterURL)
	relativePrefix, isNested := strings.CutPrefix(prefix, clusterPrefix)
	return bucket == clusterBucket && (strings.HasPrefix(clusterPrefix, prefix) ||
		isNested && (layout.MayStartName(relativePrefix) || strings.HasPrefix(relativePrefix, objstore.ProbePrefix)))
}

// newBackupTool completes a command that copies a backup with run, and prints its progress every second.
func newBackupTool(command *cobra.Command, flags *backupFlags, verb string, formatProgress func(backup.Progress) string,
	run func(*backup.Client, context.Context) (*backup.Manifest, error),
) *cobra.Command {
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
	var flags backupFlags
	return newBackupTool(&cobra.Command{
		Use:     "backup URL",
		Short:   "Copy a consistent snapshot of a running cluster",
		Long:    "Copy a consistent snapshot of a running cluster to an unused prefix. Transactions continue meanwhile.\n\n" + backupLocationHelp,
		Example: "  spate backup s3://backups/monday",
		PreRunE: func(command *cobra.Command, arguments []string) error {
			return flags.checkTarget(command.Context(), arguments[0])
		},
	}, &flags, "Stored", func(progress backup.Progress) string {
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
	}, &backupFlags{}, "Restored", func(progress backup.Progress) string {
		return fmt.Sprintf("%d of %d chunks written", progress.Done, progress.Total)
	}, (*backup.Client).Restore)
}
