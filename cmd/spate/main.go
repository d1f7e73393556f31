// Command spate runs the nodes and tools of the Spate database.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{
		Use: "spate", Short: "A PostgreSQL-compatible database whose capacity follows its load", SilenceUsage: true, SilenceErrors: true,
		Version: getVersion(),
	}
	root.AddCommand(
		newDemoCommand(), newDevCommand(), newInitCommand(),
		newStorageCommand(), newComputeCommand(), newControllerCommand(), newProxyCommand(), newAgentCommand(),
		newStatusCommand(), newHealthCommand(), newDashboardCommand(), newScaleCommand(), newPartitionsCommand(), newBenchCommand(), newCheckCommand(),
		newBranchCommand(), newBackupCommand(), newRestoreCommand(), newUpgradeCommand(), newCheckSchemaCommand(), newVersionCommand(),
	)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "spate:", err)
		os.Exit(1)
	}
}
