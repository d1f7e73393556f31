package types

import (
	"archive/zip"
	_ "embed" // for zoneArchive
	"io/fs"
	"strings"
	"sync"
	"time"
)

// zoneArchive holds release 2026c of the IANA database, which is in the public domain. scripts/update-time-zones replaces it.
// time.LoadLocation prefers the files of the host, with which two nodes could convert one time differently.
//
//go:embed zoneinfo.zip
var zoneArchive string

// getZoneLoaders maps the lower-case name of each IANA zone to a function that returns it.
var getZoneLoaders = sync.OnceValue(func() map[string]func() *time.Location {
	archive := requireValidArchive(zip.NewReader(strings.NewReader(zoneArchive), int64(len(zoneArchive))))
	loaders := make(map[string]func() *time.Location, len(archive.File))
	for _, file := range archive.File {
		loaders[FoldCase(file.Name)] = sync.OnceValue(func() *time.Location {
			return requireValidArchive(time.LoadLocationFromTZData(file.Name, requireValidArchive(fs.ReadFile(archive, file.Name))))
		})
	}
	return loaders
})

// resolveZoneAlias returns the IANA name for the lower-case name of a file in a host's zoneinfo directory. Settings and expressions
// of formats up to 3 can hold such names.
func resolveZoneAlias(folded string) string {
	if directory, name, _ := strings.Cut(folded, "/"); directory == "posix" || directory == "right" {
		return name
	}
	if folded == "posixrules" {
		return "america/new_york"
	}
	return folded
}

func requireValidArchive[T any](result T, err error) T {
	if err != nil {
		panic("zoneinfo.zip is invalid: " + err.Error())
	}
	return result
}
