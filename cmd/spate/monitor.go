package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"spate/internal/ops/metrics"
)

// startMonitor serves the process's health and metrics until ctx ends, if --monitor-listen is set.
func (f *nodeFlags) startMonitor(ctx context.Context) error {
	if f.monitorAddress == "" {
		return nil
	}
	secrets, secretsErr := f.directory.ReadSecrets()
	serverTLS, tlsErr := f.directory.ReadServerTLS()
	if err := errors.Join(secretsErr, tlsErr); err != nil {
		return err
	}
	listener, err := metrics.Listen(f.monitorAddress, serverTLS)
	if err != nil {
		return fmt.Errorf("--monitor-listen: %w", err)
	}
	go func() {
		if err := metrics.Serve(ctx, listener, metrics.RequireToken(secrets.AdminToken, f.monitor.NewHandler())); err != nil {
			slog.Error("the monitor listener failed", "error", err)
		}
	}()
	return nil
}

func newHealthCommand() *cobra.Command {
	const timeout, maxMessageBytes = 10 * time.Second, 4096
	var flags adminFlags
	command := &cobra.Command{
		Use:   "health [URL]",
		Short: "Exit with 0 if a cluster or one process is ready",
		Long: `Exit with 0 if a cluster or one process is ready. URL is that of a process's --monitor-listen. Without
it the command asks the admin API whether every partition is served.`,
		Example: "  spate health https://localhost:9100",
		Args:    cobra.MaximumNArgs(1),
	}
	flags.addFlags(command)
	isLiveness := command.Flags().Bool("live", false, "check only that the process responds")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if len(arguments) == 1 {
			flags.url = arguments[0]
		}
		client, err := flags.newClient()
		if err != nil {
			return err
		}
		path := "/readyz"
		if *isLiveness {
			path = "/healthz"
		}
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		return client.Send(ctx, http.MethodGet, path, nil, func(body io.Reader) error {
			_, err := io.Copy(command.OutOrStdout(), io.LimitReader(body, maxMessageBytes))
			return err
		})
	}
	return command
}

func newDashboardCommand() *cobra.Command {
	var flags adminFlags
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Print the address and the password of the dashboard",
		Long: `Print the address and the password of the dashboard. The password is the read token, which also gives
Prometheus access to the metrics. It permits no change.`,
		Args: cobra.NoArgs,
	}
	flags.addFlags(command)
	isTokenOnly := command.Flags().Bool("token", false, "print only the read token")
	command.RunE = func(*cobra.Command, []string) error {
		secrets, err := flags.directory.ReadSecrets()
		if err != nil {
			return err
		}
		token := metrics.DeriveReadToken(secrets.AdminToken)
		if *isTokenOnly {
			fmt.Fprintln(command.OutOrStdout(), token)
			return nil
		}
		client, err := flags.newClient()
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "URL:      %s/\nUser:     spate\nPassword: %s\n", strings.TrimSuffix(client.URL, "/"), token)
		}
		return err
	}
	return command
}
