package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"spate/internal/base/scramverifier"
	"spate/internal/ops/admin"
	"spate/internal/ops/metrics"
	"spate/internal/ops/upgrade"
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
		config.TLS.Certificates = nil
		if config.TLS.GetCertificate, err = watchCertificate(ctx, c.certificateFile, c.keyFile); err != nil {
			return err
		}
	}
	if config.Verifier, err = scramverifier.New(secrets.Password); err != nil {
		return cmp.Or(secrets.CheckPassword(), err)
	}
	c.node.joinOptions.MayBeStaged = true
	if config.Store, config.Network, err = c.node.connect(ctx); err != nil {
		return err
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
	return c.node.runAsMember(ctx, config.Store, func(ctx context.Context, member *upgrade.Member) error {
		listenAdmin := func() (net.Listener, error) { return metrics.Listen(c.adminAddress, newAdminTLS(config.TLS, nodeTLS)) }
		if listen := listenAdmin; c.adminAddress != "" && member.IsStaged(member.GetUpgrade()) {
			if err := upgrade.CheckListen(listen); err != nil {
				return fmt.Errorf("--admin-listen: %w", err)
			}
			listenAdmin = func() (net.Listener, error) { return upgrade.ListenWhenFree(ctx, listen) }
		}
		return member.RunProxy(ctx, c.listenForClients, func(ctx context.Context, listener net.Listener) error {
			config.Listener = listener
			return c.serve(ctx, config, secrets.AdminToken, listenAdmin)
		})
	})
}

func (c *proxyCommand) listenForClients() (net.Listener, error) {
	listener, err := net.Listen("tcp", c.node.listen)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	return listener, nil
}

func (c *proxyCommand) serve(ctx context.Context, config proxy.Config, adminToken string, listenAdmin func() (net.Listener, error)) error {
	group, ctx := errgroup.WithContext(ctx)
	if c.adminAddress != "" {
		group.Go(func() error {
			listener, err := listenAdmin()
			if err != nil {
				return fmt.Errorf("--admin-listen: %w", err)
			}
			return admin.NewServer(ctx, config.Store, config.Network, adminToken).Serve(ctx, listener)
		})
	}
	slog.Info("the proxy is listening", "address", config.Listener.Addr(), "admin_address", c.adminAddress)
	group.Go(func() error { return proxy.Run(ctx, config) })
	return group.Wait()
}
