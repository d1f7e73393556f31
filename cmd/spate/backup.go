package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/history/backup"
	"spate/internal/objstore"
	"spate/internal/ops/datadir"
)

const (
	backupLocationHelp = "URL is s3://bucket/prefix. By default it is on the servers of the cluster's own store."
	// minBackupInterval leaves the collector time between two snapshots, each of which suspends it briefly.
	minBackupInterval = 5 * time.Second
	// endpointPollInterval is how often a running snapshot reads the recorded endpoints.
	endpointPollInterval = time.Second
)

// backupFlags locates a cluster and a backup.
type backupFlags struct {
	node      nodeFlags
	endpoints []string
	directory datadir.Directory
	// openedEndpoints are those of the cluster at the last snapshot.
	openedEndpoints []string
	// hasStoredSnapshot is set if the last error of createSnapshot has followed the storing of its snapshot.
	hasStoredSnapshot bool
}

func (f *backupFlags) addFlags(command *cobra.Command) {
	registerDataDirectory(command, &f.node.directory)
	f.node.store.addFlags(command, "s3://bucket/prefix of the cluster (default: the one given to 'spate init')")
	flags := command.Flags()
	flags.StringSliceVar(&f.endpoints, "backup-endpoint", nil, "URLs of other servers that hold the backup, used with the AWS credential chain")
	flags.StringVar((*string)(&f.directory), "backup-data-dir", "", "data directory of another cluster, whose store's servers hold the backup")
	command.MarkFlagsMutuallyExclusive("backup-endpoint", "backup-data-dir")
}

func (f *backupFlags) openStore(ctx context.Context, url string) (_ objstore.Store, err error) {
	location := datadir.Store{Endpoints: f.endpoints}
	if f.directory != "" {
		location, err = f.directory.ResolveStore(datadir.Store{})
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
	reliable := objstore.NewReliable(store)
	return reliable, location.RunFirstRead(ctx, func(ctx context.Context) error {
		if _, err := reliable.Head(ctx, cluster.RootName); ctx.Err() != nil { // Any response suffices.
			return err
		}
		return nil
	})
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
	if err := datadir.CheckNoOverlap(ctx, url, clusterURLs, f.openStore); err != nil {
		return fmt.Errorf("backup URL %w", err)
	}
	return nil
}

// newBackupClient returns a client that prints its progress every second.
func newBackupClient(command *cobra.Command, progressFormat string) *backup.Client {
	reportedAt := time.Now()
	return &backup.Client{
		ReportProgress: func(progress backup.Progress) {
			if time.Since(reportedAt) >= time.Second {
				reportedAt = time.Now()
				fmt.Fprintf(command.ErrOrStderr(), progressFormat, progress.Done, progress.Total)
			}
		},
		ReportRestart: func(cause error) {
			fmt.Fprintf(command.ErrOrStderr(), "Starting again with a new snapshot: %v\n", cause)
		},
	}
}

// cancelOnEndpointChange calls cancel when the cluster's store no longer has endpoints. It also returns when ctx ends.
func (f *backupFlags) cancelOnEndpointChange(ctx context.Context, cancel context.CancelCauseFunc, endpoints []string) {
	for ctxtime.Sleep(ctx, endpointPollInterval) {
		if location, err := f.node.directory.ResolveStore(f.node.store.Store); err == nil && !slices.Equal(location.Endpoints, endpoints) {
			cancel(fmt.Errorf("the store's endpoints changed from %v to %v during the snapshot", endpoints, location.Endpoints))
		}
	}
}

// createSnapshot locates both stores anew, because those of `spate dev` change their ports at each start.
func (f *backupFlags) createSnapshot(command *cobra.Command, client *backup.Client, url string) error {
	f.hasStoredSnapshot = false
	start := time.Now()
	location, err := f.node.directory.ResolveStore(f.node.store.Store)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(command.Context())
	defer cancel(nil)
	go f.cancelOnEndpointChange(ctx, cancel, location.Endpoints)
	if !slices.Equal(location.Endpoints, f.openedEndpoints) || client.Store == nil {
		if client.ClusterStore, err = f.node.directory.OpenOwnStore(ctx, location); err == nil && len(f.node.store.Endpoints) > 0 {
			client.ClusterStore, _, err = f.node.connect(ctx) // which refuses the endpoints of a copy
		}
		if err != nil {
			client.Store = nil
			return cmp.Or(context.Cause(ctx), err)
		}
		if client.Store, err = f.openStore(ctx, url); err != nil {
			client.Store = nil
			return cmp.Or(context.Cause(ctx), err)
		}
		f.openedEndpoints = location.Endpoints
	}
	snapshot, err := client.Create(ctx)
	if err != nil {
		client.Store, f.hasStoredSnapshot = nil, snapshot != nil
		return fmt.Errorf("backup %s: %w", url, cmp.Or(context.Cause(ctx), err))
	}
	fmt.Fprintf(command.OutOrStdout(), "Stored the snapshot of %s in %.1f s: %s, of which %s were copied.\n",
		snapshot.FormatTime(), time.Since(start).Seconds(), humanize.IBytes(snapshot.SizeBytes), humanize.IBytes(snapshot.CopiedBytes))
	return nil
}

// repeatSnapshots outlasts the failures of storage. It ends with the command's context, or when no later snapshot can succeed.
func (f *backupFlags) repeatSnapshots(command *cobra.Command, client *backup.Client, url string, interval time.Duration) error {
	for start := time.Now(); ctxtime.Sleep(command.Context(), interval-time.Since(start)); {
		start = time.Now()
		if err := f.createSnapshot(command, client, url); errors.Is(err, backup.ErrIncompatible) || errors.Is(err, cluster.ErrForeignState) ||
			errors.Is(err, cluster.ErrNewerVersion) {
			return err
		} else if err != nil && f.hasStoredSnapshot {
			fmt.Fprintln(command.ErrOrStderr(), err)
		} else if err != nil && command.Context().Err() == nil {
			fmt.Fprintf(command.ErrOrStderr(), "This snapshot failed: %v\n", err)
		}
	}
	return nil
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup URL",
		Short: "Copy a consistent snapshot of a cluster",
		Long: `Copy the files of a consistent snapshot to an unused prefix, or add a snapshot to an earlier backup by copying
only the new files. It needs only the cluster's storage, and transactions continue meanwhile. If the command is
interrupted, run it again.

` + backupLocationHelp,
		Example: "  spate backup s3://backups/monday\n  spate backup s3://backups/tickets --every 1m --keep 168h",
		Args:    cobra.ExactArgs(1),
	}
	var flags backupFlags
	flags.addFlags(command)
	client := newBackupClient(command, "%d of %d files copied\n")
	command.Flags().BoolVar(&client.IsIncremental, "incremental", false, "add a snapshot if URL holds a backup of this cluster")
	interval := command.Flags().Duration("every", 0, "keep running, and add a snapshot at this interval; implies --incremental")
	command.Flags().DurationVar(&client.Retention, "keep", 0, "delete the snapshots that are older than this, and their files (default: keep all)")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		switch client.IsIncremental = client.IsIncremental || *interval != 0; {
		case command.Flags().Changed("every") && *interval < minBackupInterval:
			return fmt.Errorf("--every is %v: expected at least %v", *interval, minBackupInterval)
		case client.Retention < 0 || client.Retention > 0 && !client.IsIncremental:
			return errors.New("--keep needs a positive duration, and --incremental or --every")
		}
		if err := flags.checkTarget(command.Context(), arguments[0]); err != nil {
			return err
		}
		if err := flags.createSnapshot(command, client, arguments[0]); *interval == 0 || err != nil && !flags.hasStoredSnapshot {
			return err
		} else if err != nil {
			fmt.Fprintln(command.ErrOrStderr(), err)
		}
		return flags.repeatSnapshots(command, client, arguments[0], *interval)
	}
	return command
}
