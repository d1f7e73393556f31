# A statement prepared after set_config used the earlier time zone

Found by an independent tester (a model).

**Symptom.** Later executions of a statement that a pipeline prepared after `set_config('TimeZone', ...)` stored another instant
than the first.

**Cause.** The proxy recorded the settings when it queued the Parse. Likewise, it sent a statement's zone only if it already knew
of a change.

**Fix.** It records them when the Parse has run, and sends the zone whenever an earlier step could change it.

**Cost.** A few bytes in the later steps of a pipeline.

**Test.** `TestTranscripts` in `internal/proxy`, with PostgreSQL's answers in `testdata/resets.txt`.
