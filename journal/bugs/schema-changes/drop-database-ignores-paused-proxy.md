# DROP DATABASE ignored the sessions of a paused proxy

Found by an independent tester (a model).

**Symptom.** A database with a connected session was dropped without `FORCE`.

**Cause.** The check ignored proxies that did not answer. After 10 s a node closed the silent link and forgot the proxy, so its
sessions' hour-old temporary tables could be dropped too.

**Fix.** A proxy that does not answer counts as a user of the database. A node counts a proxy whose link it closed for silence as
not answering, until it returns or for 15 minutes. That alone missed longer pauses, and nodes that start during one. So the node also asks the
controller for the proxies whose heartbeat connection is open, or ended in silence within 15 minutes.

**Rejected.** Remembering a proxy forever: a long cut cannot be told from a lost machine. A list of proxies in the store: after every
`kill -9` of a cluster, `DROP DATABASE` would need `FORCE`. So a cut of over 15 minutes, or a new controller together with a new node, still hides a proxy
(`TestNewNodeAndControllerIgnoreSessionsOfPausedProxy`).

**No exact check exists.** A proxy that is cut off and one whose machine is lost send the same messages: none. A check that permits
the drop after any finite time for the second also permits it for the first. One that never does needs `FORCE` after every lost proxy.
A proxy could instead end its own sessions before the 15 minutes pass. That would not cover a new node and controller, and was not tried.

**Cost.** After a proxy's machine vanishes, `DROP DATABASE` needs `FORCE`, `pg_stat_activity` warns, and abandoned temporary
tables stay, for those 15 minutes. `DROP DATABASE` also needs `FORCE`, and a restore waits, while no controller is active.

**Test.** `TestSessionsOfPausedProxyKeepTheirDatabase` in `internal/proxy`.
