# Nodes converted one local time differently

Found by an independent tester (a model). After a host's zone files were updated and one node restarted, `AT TIME ZONE`
had two answers.

**Cause.** `time.LoadLocation` prefers `$ZONEINFO` and the host's files to Go's embedded copy, and has no option to skip
them.

**Fix.** Spate embeds its own archive, of release 2026c, and reads nothing else. `scripts/update-time-zones` rebuilds
it. Its listing also replaces the guessing of a name's capitalization.

**Cost.** New zone rules need a new build.

**Test.** `TestZoneFilesOfHostAreIgnored`.
