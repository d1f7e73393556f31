# asyncpg refused every citext column

Found by an independent tester (a model): `unhandled standard data type 'citext' (OID 9000)`.

**Cause.** PostgreSQL reserves the OIDs below 10000 for built-in types. asyncpg falls back to text only above them, and the replication stream describes only such types.

**Fix.** `citext` and its array have 15000 and 15001. Stored definitions keep 9000 and 9001, so the format is unchanged; rows hold no OIDs.

**Cost.** A client that has the old number in its code must change it. A `regtype` value that a table has stored still prints as `citext`, but no longer equals `'citext'::regtype`.

**Test.** `sql.TestCitextHasOIDOfExtensionButKeepsItsStoredOne`.
