package main

import (
	"os"
	"regexp"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVersionCommandPrintsFirstReleaseOfChangelog(t *testing.T) {
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	require.NoError(t, err)
	release := regexp.MustCompile(`(?m)^## (.*)`).FindSubmatch(changelog)[1]
	command, output := newVersionCommand(), &strings.Builder{}
	command.SetOut(output)
	command.Run(command, nil)
	require.Equal(t, []string{"spate", "version", string(release)}, strings.Fields(output.String())[:3])
}

func TestVersionNamesRecordedCommit(t *testing.T) {
	settings := []debug.BuildSetting{{Key: "vcs.revision", Value: "0123456789abcdef"}, {Key: "vcs.modified", Value: "true"}}
	require.Equal(t, version, formatVersion(nil))
	require.Equal(t, version+" (commit 01234567)", formatVersion(settings[:1]))
	require.Equal(t, version+" (commit 01234567, modified)", formatVersion(settings))
}
