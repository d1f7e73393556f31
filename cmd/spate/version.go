package main

import (
	"fmt"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// version is the release, which the first section of CHANGELOG.md describes. scripts/release reads it, and can replace it.
var version = "0.6.0"

func getVersion() string {
	info, isKnown := debug.ReadBuildInfo()
	if !isKnown {
		return version
	}
	return formatVersion(info.Settings)
}

// formatVersion appends the commit to version if settings name one, as they do after "go build" in a Git checkout.
func formatVersion(settings []debug.BuildSetting) string {
	values := map[string]string{}
	for _, setting := range settings {
		values[setting.Key] = setting.Value
	}
	switch commit := values["vcs.revision"]; {
	case commit == "":
		return version
	case values["vcs.modified"] == "true":
		return fmt.Sprintf("%s (commit %.8s, modified)", version, commit)
	default:
		return fmt.Sprintf("%s (commit %.8s)", version, commit)
	}
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the release, and the commit if the build has recorded it", Args: cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintln(command.OutOrStdout(), "spate version", getVersion())
		},
	}
}
