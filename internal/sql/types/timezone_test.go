package types

import (
	"archive/zip"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestZoneFilesOfHostAreIgnored(t *testing.T) {
	const childVariable = "SPATE_TEST_HAS_ZONE_FILES"
	if os.Getenv(childVariable) != "" {
		zone, err := LoadTimeZone("Japan")
		require.NoError(t, err)
		assert.Equal(t, "09:00 JST", time.Unix(0, 0).In(zone).Format("15:04 MST"))
		return
	}
	archive, err := zip.OpenReader("zoneinfo.zip")
	require.NoError(t, err)
	defer archive.Close()
	otherRules, err := fs.ReadFile(archive, "Iceland")
	require.NoError(t, err)
	zoneDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(zoneDirectory, "Japan"), otherRules, 0o600))
	// Package time reads ZONEINFO once per process.
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1", "ZONEINFO="+zoneDirectory)
	output, err := child.CombinedOutput()
	assert.NoError(t, err, "%s", output)
}

func TestZoneAliasesOfHostsAreAccepted(t *testing.T) {
	for name, expected := range map[string]string{"posix/Europe/Oslo": "01:00 CET", "right/Japan": "09:00 JST", "posixrules": "19:00 EST"} {
		zone, err := LoadTimeZone(name)
		require.NoError(t, err, name)
		assert.Equal(t, expected, time.Unix(0, 0).In(zone).Format("15:04 MST"), name)
	}
	_, err := LoadTimeZone("posix/Europe")
	assert.Error(t, err)
}
