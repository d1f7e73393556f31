package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"spate/internal/base/scramverifier"
	"spate/internal/ops/admin"
	"spate/internal/ops/metrics"
	"spate/internal/proxy"
)

type proxyCommand struct {
	node                     nodeFlags
	config                   proxy.Config
	adminAddress             string
	certificateFile, keyFile string
}

func newProxyCommand() *cobra.Command {
	c := &proxyCommand{}
	command := &cobra.Command{
		Use:   "proxy",
		Short: "Run one proxy, the endpoint of PostgreSQL clients",
		Long: `Run one proxy, the endpoint of PostgreSQL clients. The superuser "spate" has the password in
DATA_DIR/credentials/secrets.json. Clients must use TLS unless they connect from loopback.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return c.node.runUntilSignal(command, c.run) },
	}
	c.node.registerStore(command)
	flags := command.Flags()
	flags.StringVar(&c.node.listen, "listen", "127.0.0.1:5433", "address on which PostgreSQL clients connect")
	flags.StringVar(&c.adminAddress, "admin-listen", "", "address of the admin API and the dashboard: HTTP on loopback, else HTTPS (default: none)")
	flags.IntVar(&c.config.MaxConnections, "max-connections", proxy.DefaultMaxConnections, "greatest number of client connections; the limit of open files may lower it")
	flags.StringVar(&c.certificateFile, "tls-cert", "", "PEM certificate for PostgreSQL clients and browsers (default: the cluster's node certificate)")
	flags.StringVar(&c.keyFile, "tls-key", "", "PEM key of --tls-cert")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return command
}

func (c *proxyCommand) run(ctx context.Context) error {
	config := c.config
	config.Zone = c.node.zone
	secrets, err := c.node.directory.ReadSecrets()
	if err != nil {
		return err
	}
	nodeTLS, err := c.node.directory.ReadServerTLS()
	if err != nil {
		return err
	}
	if config.TLS = nodeTLS.Clone(); c.certificateFile != "" {
		certificate, err := tls.LoadX509KeyPair(c.certificateFile, c.keyFile)
		if err != nil {
			return fmt.Errorf("--tls-cert: %w", err)
		}
		config.TLS.Certificates = []tls.Certificate{certificate}
	}
	if config.Verifier, err = scramverifier.New(secrets.Password); err != nil {
		return err
	}
	if config.Store, config.Network, err = c.node.connect(ctx); err != nil {
		return err
	}
	if config.Listener, err = net.Listen("tcp", c.node.listen); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	var openFiles syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &openFiles); err != nil {
		return fmt.Errorf("read the limit of open files: %w", err)
	}
	config.MaxDescriptors = int(min(openFiles.Cur, math.MaxInt32))
	config.SpillDirectories = []string{string(c.node.directory), os.TempDir()}
	config.MemoryBytes, config.GetMemoryUsage = configureProxyHeap()
	config.Counters = &proxy.Counters{}
	c.node.monitor.WatchProxy(config.Counters)
	group, ctx := errgroup.WithContext(ctx)
	if c.adminAddress != "" {
		// A browser gets the first certificate; the commands ask for the node certificate by its name.
		adminTLS := nodeTLS.Clone()
		adminTLS.Certificates = slices.Concat(config.TLS.Certificates, nodeTLS.Certificates)
		listener, err := metrics.Listen(c.adminAddress, adminTLS)
		if err != nil {
			return fmt.Errorf("--admin-listen: %w", err)
		}
		server := admin.NewServer(ctx, config.Store, config.Network, secrets.AdminToken)
		group.Go(func() error { return server.Serve(ctx, listener) })
	}
	slog.Info("the proxy is listening", "address", config.Listener.Addr(), "admin_address", c.adminAddress)
	group.Go(func() error { return proxy.Run(ctx, config) })
	return group.Wait()
}
