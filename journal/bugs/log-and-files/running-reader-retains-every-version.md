# A running reader retains every later version

Open, and a known limit. While a transaction keeps using an old snapshot, nodes keep every version written since, and the runs of a hot row stay unmerged.
Storage grows with the writes until the reader ends. No answer is wrong. An idle transaction loses its snapshot instead.

**Cause.** Retention is one horizon, the oldest snapshot, as in PostgreSQL's vacuum.

| Option, none built | Why not |
|---|---|
| Abort the reader past a bound | Backups and dumps of a busy database would never finish |
| Drop the versions between the snapshots in use | A node does not know them all: others report only their oldest, and a transaction can advance its snapshot or arrive with one that is new to the node. Validation also needs the changed columns of each version. Files and handoffs would have to record the dropped intervals, and a missed case would be a wrong answer in place of wasted space. |

**Test.** `TestKnownBugRunningReaderRetainsVersionsThatItCannotRead`.
