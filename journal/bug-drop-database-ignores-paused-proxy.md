# DROP DATABASE ignored the sessions of a paused proxy

Found by an independent tester (a model).

**Symptom.** A database with a connected session was dropped without `FORCE`.

**Cause.** The check ignored proxies that did not answer. After 10 s a node closed the silent link and forgot the proxy, so its
sessions' hour-old temporary tables could be dropped too.

**Fix.** A proxy that does not answer counts as a user of the database. A node counts a proxy whose link it closed for silence as
not answering, until it returns or for 15 minutes.

**Rejected.** Remembering it forever: a longer pause cannot be told from a lost machine. A node that starts during the pause does
not know of the proxy.

**Cost.** After a proxy's machine vanishes, `DROP DATABASE` needs `FORCE`, `pg_stat_activity` warns, and abandoned temporary
tables stay, for those 15 minutes.

**Test.** `TestSessionsOfPausedProxyKeepTheirDatabase` in `internal/proxy`.
