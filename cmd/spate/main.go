// Command spate runs the nodes and tools of the Spate database.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

// version is set by scripts/release.
var version string

func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}

func main() {
	root := &cobra.Command{
		Use: "spate", Short: "A PostgreSQL-compatible database whose capacity follows its load", SilenceUsage: true, SilenceErrors: true,
		Version: getVersion(),
	}
	root.AddCommand(
		newDemoCommand(), newDevCommand(), newInitCommand(),
		newStorageCommand(), newComputeCommand(), newControllerCommand(), newProxyCommand(), newAgentCommand(),
		newStatusCommand(), newHealthCommand(), newDashboardCommand(), newScaleCommand(), newPartitionsCommand(), newBenchCommand(), newCheckCommand(),
		newBranchCommand(), newBackupCommand(), newRestoreCommand(), newUpgradeCommand(), newCheckSchemaCommand(),
	)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "spate:", err)
		os.Exit(1)
	}
}
