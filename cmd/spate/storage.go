package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"spate/internal/base/socket"
	"spate/internal/ops/datadir"
	"spate/internal/s3server"
)

// getDefaultReplicaDirectory fails if an upgrade has created directory and the replicas are elsewhere. Nodes that all started
// without theirs would form a new, empty store.
func getDefaultReplicaDirectory(directory datadir.Directory, nodeIndex int) (string, error) {
	path := directory.Join("storage", strconv.Itoa(nodeIndex))
	generation, err := directory.ReadGeneration()
	if _, statErr := os.Stat(path); generation != "" && errors.Is(statErr, fs.ErrNotExist) {
		return "", fmt.Errorf("%s does not exist, because `spate upgrade prepare` copies no replicas; pass storage/%d of the earlier data directory "+
			"as --replica-dir, or an empty directory to replace a lost disk", path, nodeIndex)
	}
	return path, err
}

func newStorageCommand() *cobra.Command {
	var node nodeFlags
	var config s3server.Config
	var latency latencyRange
	command := &cobra.Command{
		Use:     "storage",
		Short:   "Run one node of the built-in replicated object store",
		Example: "  spate storage --index 0 --peers s1:7000,s2:7000,s3:7000 --peer-listen :7000 --listen :9000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return node.runUntilSignal(command, func(ctx context.Context) error {
				key, keyErr := node.directory.ReadStoreKey()
				peerTLS, serverTLS, tlsErr := node.directory.ReadStorageTLS()
				if err := cmp.Or(keyErr, tlsErr); err != nil {
					return err
				}
				address, err := net.ResolveTCPAddr("tcp", config.S3Address)
				if err != nil {
					return fmt.Errorf("--listen: %w", err)
				}
				if !socket.IsLoopback(address) {
					serverTLS.DynamicRecordSizingDisabled = true
					config.S3TLS = serverTLS
				}
				config.AccessKeyID, config.SecretAccessKey, config.PeerTLS = key.AccessKeyID, key.SecretAccessKey, peerTLS
				config.MinLatency, config.MaxLatency = latency.low, latency.high
				if config.DataDirectory == "" {
					if config.DataDirectory, err = getDefaultReplicaDirectory(node.directory, config.NodeIndex); err != nil {
						return err
					}
				}
				server := s3server.NewServer(config)
				node.monitor.WatchStorage(server)
				return server.Run(ctx)
			})
		},
	}
	node.registerCommon(command)
	flags := command.Flags()
	flags.IntVar(&config.NodeIndex, "index", 0, "position of this node in --peers, from 0")
	flags.StringSliceVar(&config.PeerAddresses, "peers", nil, "peer addresses of all storage nodes, at least three, in the same order on each")
	flags.StringVar(&config.Zone, "zone", "", "availability zone of this machine; a new store puts each shard in three zones, and 'spate health' checks the layout")
	flags.StringVar(&config.PeerListenAddress, "peer-listen", "", "address on which other storage nodes connect (default: this node's entry in --peers)")
	flags.StringVar(&config.S3Address, "listen", "127.0.0.1:9000", "address of the S3 API: HTTP on loopback, else HTTPS")
	flags.StringVar(&config.DataDirectory, "replica-dir", "", "directory of this node's replicas (default: DATA_DIR/storage/INDEX)")
	flags.BoolVar(&config.TrustDisk, "trust-disk", false, "vote without comparing logs with the other replicas; loses data if the disk is old")
	flags.Var(&latency, "latency", "delay added to every request, such as 10ms-30ms")
	flags.Float64Var(&config.MaxWriteRate, "max-write-rate", 0, "PUTs and deleted objects per second of all nodes together, above which they get 503; one S3 partition allows 3500 (default: no limit)")
	flags.Float64Var(&config.MaxReadRate, "max-read-rate", 0, "the same for GET and HEAD; one S3 partition allows 5500 (default: no limit)")
	faults := &config.Faults
	flags.Float64Var(&faults.TailProbability, "tail-probability", 0, "share of requests delayed by up to --tail-latency")
	flags.DurationVar(&faults.TailLatency, "tail-latency", 0, "see --tail-probability")
	flags.Float64Var(&faults.SlowDownProbability, "slow-down-probability", 0, "share of requests refused with 503")
	flags.Float64Var(&faults.ConflictProbability, "conflict-probability", 0, "share of conditional PUTs refused with 409")
	flags.Float64Var(&faults.LostReplyProbability, "lost-reply-probability", 0, "share of requests that take effect without a reply")
	_ = command.MarkFlagRequired("peers")
	return command
}
