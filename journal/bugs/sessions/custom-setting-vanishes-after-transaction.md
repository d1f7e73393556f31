# An application's parameter was undefined after SET LOCAL

Found by an independent tester (a model).

**Symptom.** `current_setting` gave `42704` where PostgreSQL returns an empty string.

**Cause.** Rollbacks and resets returned to settings that lacked the name.

**Fix.** `State.Restore` keeps such names with an empty value.

**Cost.** Names are kept only while the settings are below 16 KiB, so that they cannot use up the limit of 64 KiB.

**Test.** `TestTranscripts` in `internal/proxy`, with PostgreSQL's answers in `testdata/resets.txt`.
