# SET TIME ZONE INTERVAL '-8' HOUR set an offset of 8 seconds

Found by an independent tester (a model).

**Symptom.** A local time of 12:00 was stored as 12:00:08 UTC.

**Cause.** The literal was parsed without the fields of its type.

**Fix.** It is parsed with them.

**Cost.** None.

**Test.** `TestTimeZoneIntervalHasItsFields` in `internal/sql/parser`.
