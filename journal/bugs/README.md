# Bugs

Written by `go run ./journal`. A bug is **open** if its entry has an "Open" paragraph or names a TestKnownBug test, and **partly fixed** if it also has a "Fix" paragraph.

## backup-and-replication

- fixed: [After an abandoned restore, the partitions of dropped tables were never merged](backup-and-replication/abandoned-restore-keeps-partitions-of-dropped-tables.md)
- fixed: [ADD COLUMN beside a rewrite ended a stream without truncate](backup-and-replication/added-column-beside-rewrite-ends-stream.md)
- fixed: [A backup could be written to the cluster's own prefix](backup-and-replication/backup-accepts-cluster-prefix.md)
- fixed: [A backup was accepted at the URL of another cluster](backup-and-replication/backup-accepts-prefix-of-other-cluster.md)
- fixed: [A backup copied a corrupt file without a word](backup-and-replication/backup-copies-corrupt-file-silently.md)
- fixed: [A backup failed while a transaction stayed undecided](backup-and-replication/backup-fails-on-undecided-transaction.md)
- fixed: [A backup held rows whose sequence values its counter had not issued](backup-and-replication/backup-misses-sequence-advance-under-skew.md)
- fixed: [A stopped branch could not be backed up after its parent's `spate dev` had restarted](backup-and-replication/backup-of-stopped-branch-uses-former-ports.md)
- fixed: [A restored cluster has the session locks and temporary tables of the original](backup-and-replication/backup-restores-session-locks.md)
- fixed: [A backup stalled across a restart of `spate dev`](backup-and-replication/backup-stalls-across-dev-restart.md)
- fixed: [Without a controller, a backup replayed the whole log into one object](backup-and-replication/backup-without-controller-exceeds-object-limit.md)
- fixed: [Backups and new clusters were accepted under prefixes that another cluster deletes](backup-and-replication/branch-delete-removes-backup-of-branch.md)
- fixed: [An error on the prefix of one branch stopped garbage collection](backup-and-replication/branch-head-error-stops-collector.md)
- fixed: [A continuous backup exited at its start if an expired object could not be deleted](backup-and-replication/continuous-backup-exits-at-undeletable-file.md)
- fixed: [The online migration omitted unlogged tables](backup-and-replication/cut-over-omits-unlogged-tables.md)
- fixed: [The manual's cut-over left a restarted sequence at its start](backup-and-replication/cut-over-skips-restarted-sequence.md)
- fixed: [A cycle of updates stopped a consumer that lacked the unique index](backup-and-replication/cycle-of-updates-stops-consumer-without-index.md)
- **open**: [A cycle of updates stops a consumer whose unique index is outside the cycle](backup-and-replication/cycle-stops-consumer-with-other-index.md)
- fixed: [DROP SUBSCRIPTION in a restored dump dropped the slot of its original](backup-and-replication/drop-subscription-destroys-slot-of-other-subscriber.md)
- fixed: [A dropped slot kept streaming on a MinIO with one drive](backup-and-replication/dropped-slot-keeps-streaming-on-single-drive-minio.md)
- fixed: [An exchange of keys sent a delete that the publication excluded](backup-and-replication/exchange-sends-unpublished-delete.md)
- fixed: [pg_export_snapshot moved the snapshot of its transaction](backup-and-replication/export-snapshot-moves-snapshot-of-open-cursor.md)
- fixed: [A branch started after a failed deletion, and its parent deleted it while it ran](backup-and-replication/failed-branch-delete-leaves-startable-branch.md)
- **open**: [The first of two rewrites stops a subscriber that has made both](backup-and-replication/first-of-two-rewrites-sends-old-type.md)
- fixed: [A rerun under an imported snapshot left the transaction marked as lost](backup-and-replication/imported-snapshot-fails-after-successful-rerun.md)
- fixed: [An imported snapshot read an empty index of a temporary table](backup-and-replication/imported-snapshot-reads-empty-temporary-index.md)
- fixed: [Two interrupted restores could not continue](backup-and-replication/interrupted-restore-cannot-continue.md)
- fixed: [SET TRANSACTION SNAPSHOT accepted an ID that nobody had exported](backup-and-replication/invented-snapshot-reads-erased-rows.md)
- fixed: [An exchange of char(n), numeric or float8 keys stopped every consumer](backup-and-replication/key-exchange-stops-consumer-for-other-types.md)
- fixed: [An exchange of primary keys streamed a row that never existed](backup-and-replication/key-exchange-streams-row-that-never-existed.md)
- **open**: [A key update without a net effect conflicts with a new publication](backup-and-replication/key-update-refusal-without-published-row.md)
- fixed: [A lost checkpoint failed the creation of a branch at every earlier instant](backup-and-replication/lost-object-of-present-fails-earlier-branch.md)
- fixed: [DROP EXPRESSION passed the check of an exchange of names](backup-and-replication/name-swap-after-drop-expression-truncates-other-table.md)
- fixed: [A new primary key hid an update to a column's default](backup-and-replication/new-key-omits-update-to-default.md)
- fixed: [A new publication sent half of an open key update](backup-and-replication/new-publication-misses-open-key-update.md)
- **partly fixed**: [A migration that added a primary key and a publication without truncate was refused](backup-and-replication/new-publication-refuses-primary-key-migration.md)
- fixed: [A transaction's own new publication sent half of its earlier conversion of the primary key](backup-and-replication/own-publication-splits-earlier-key-conversion.md)
- fixed: [A transaction's own new publication sent half of its earlier key update](backup-and-replication/own-publication-splits-earlier-key-update.md)
- fixed: [The replacement of a published table's primary key was refused](backup-and-replication/primary-key-replacement-is-refused-in-published-table.md)
- fixed: [pg_publication_tables exhausted a node](backup-and-replication/publication-tables-view-exceeds-node-memory.md)
- **open**: [A subscription relays TRUNCATE as deletes](backup-and-replication/relayed-truncate-becomes-deletes.md)
- fixed: [A restarted copy deleted the rows of another subscription](backup-and-replication/restarted-copy-deletes-other-subscription.md)
- fixed: [`spate restore --at` restored transactions that began after that time](backup-and-replication/restore-at-includes-later-commits.md)
- fixed: [A restore turned an open session into another role](backup-and-replication/restore-changes-role-of-open-session.md)
- fixed: [A restore exceeded the memory limit of small nodes](backup-and-replication/restore-exceeds-node-memory.md)
- fixed: [A restore from a stopped store printed nothing for 2 minutes](backup-and-replication/restore-from-stopped-store-names-no-cause.md)
- fixed: [A restore kept the cluster's version of `public`](backup-and-replication/restore-keeps-renamed-public-schema.md)
- **partly fixed**: [A restore kept an index that was still being built](backup-and-replication/restore-keeps-unfinished-index.md)
- fixed: [A restore of the last snapshot continued an interrupted one of an earlier snapshot](backup-and-replication/restore-of-latest-continues-older-snapshot.md)
- **partly fixed**: [Wide rows exceeded the memory limit of a small node](backup-and-replication/restore-of-wide-rows-exceeds-memory.md)
- fixed: [A restore refuses a cluster that ever had a role](backup-and-replication/restore-refused-after-create-role.md)
- fixed: [A consumer that resumed after a commit could skip the start of the next transaction](backup-and-replication/resumed-consumer-matches-position-of-later-change.md)
- fixed: [A rewrite ended a stream whose publication lacked truncate](backup-and-replication/rewrite-ends-stream-without-truncate.md)
- fixed: [A rewrite beside a key update was not refused under the transaction's own new publication](backup-and-replication/rewrite-under-new-publication-splits-key-update.md)
- fixed: [A restore of rows named a healthy file of the source as corrupt](backup-and-replication/row-restore-names-wrong-corrupt-object.md)
- fixed: [A restore of rows replayed the source's notifications](backup-and-replication/row-restore-replays-and-drops-notifications.md)
- fixed: [A restore of rows from 0.5.0 skipped the upgrade of a table with an unfinished index](backup-and-replication/row-restore-skips-catalog-upgrade.md)
- fixed: [Two overlapping commands deleted a running branch](backup-and-replication/second-branch-delete-removes-running-branch.md)
- **open**: [Shifted primary keys that pass a unique value on stop a consumer](backup-and-replication/shifted-keys-pass-unique-value-stop-consumer.md)
- fixed: [A stream fell behind a node that wrote large slots to slow storage](backup-and-replication/stream-falls-behind-large-slots.md)
- fixed: [A consumer without the primary key missed the changes before DROP COLUMN](backup-and-replication/stream-loses-changes-before-drop-column-with-full-identity.md)
- fixed: [Changes before DROP COLUMN matched no row of a consumer](backup-and-replication/stream-loses-changes-before-drop-column.md)
- fixed: [The stream of a rewrite duplicated rows, or omitted a NULL](backup-and-replication/stream-of-a-rewrite.md)
- fixed: [A generated column in a primary key stopped a PostgreSQL subscriber](backup-and-replication/stream-of-generated-key-stops-postgresql-subscriber.md)
- fixed: [A cast that changed key values was streamed without TRUNCATE](backup-and-replication/stream-of-key-cast-lacks-truncate.md)
- fixed: [A conversion of a key column was streamed as deletes and inserts](backup-and-replication/stream-of-key-column-rewrite-lacks-truncate.md)
- fixed: [A change of the type of a unique column stopped the subscriber](backup-and-replication/stream-of-type-change-misorders-unique-updates.md)
- fixed: [The stream omitted updates that changed no stored value](backup-and-replication/stream-omits-update-to-default-of-added-column.md)
- fixed: [The plan of a large update of a unique column grew without a bound](backup-and-replication/stream-plan-grows-with-unique-updates.md)
- fixed: [A stream remembered every index that had ever existed](backup-and-replication/stream-remembers-dropped-indexes.md)
- fixed: [Requests for a reply filled the memory of a proxy](backup-and-replication/stream-reply-requests-exceed-proxy-memory.md)
- fixed: [The stream applied the final publications to all writes of a transaction](backup-and-replication/stream-sends-changes-made-outside-the-publication.md)
- fixed: [A write before RENAME VALUE was sent with the later label](backup-and-replication/stream-sends-enum-label-of-commit.md)
- fixed: [The rows of a table that replaced another were sent as inserts into that](backup-and-replication/stream-sends-new-table-under-final-name.md)
- fixed: [Unrelated updates under an expression or a partial unique index were sent as deletes and inserts](backup-and-replication/stream-sends-unrelated-updates-as-deletes.md)
- fixed: [The first record of earlier writes misrouted later ones](backup-and-replication/stream-sends-write-after-rename-under-old-name.md)
- fixed: [A stream skipped the commits before a node's latest checkpoint](backup-and-replication/stream-skips-commits-before-unrecorded-checkpoint.md)
- fixed: [A stream truncated the other table after an exchange of names](backup-and-replication/stream-truncates-other-table-after-name-swap.md)
- fixed: [A publication without deletes duplicated a row whose key changed](backup-and-replication/stream-without-deletes-duplicates-row-with-new-key.md)
- **partly fixed**: [A publication without deletes sent updates in an order that violated a unique index](backup-and-replication/stream-without-deletes-misorders-unique-updates.md)
- **open**: [An open transaction omits an update that changes no value after a publication change](backup-and-replication/streaming-statement-omits-equal-update.md)
- fixed: [A subscription cleared its error while the publisher decoded the failing transaction](backup-and-replication/subscription-clears-error-during-slow-retry.md)
- fixed: [A subscription could commit a part of a transaction](backup-and-replication/subscription-commits-part-of-transaction.md)
- fixed: [A subscription copied a partition that is published through its root](backup-and-replication/subscription-copies-partition-published-through-root.md)
- fixed: [A subscription copied a rewritten table as empty](backup-and-replication/subscription-copies-rewritten-table-as-empty.md)
- fixed: [A subscription changed another row if the key had a generated column](backup-and-replication/subscription-generated-key.md)
- fixed: [Stored code in a subscription had no database name](backup-and-replication/subscription-has-no-database-name.md)
- fixed: [A subscription refused its own slot after an early keepalive](backup-and-replication/subscription-rejects-own-slot-after-early-keepalive.md)
- fixed: [A large change of a table without a key stopped a subscription](backup-and-replication/subscription-stops-at-large-delete-without-key.md)
- fixed: [A subscription stopped at each change of a row that it had never received](backup-and-replication/subscription-stops-at-row-that-it-never-received.md)
- fixed: [A default that created a temporary table panicked in a subscription](backup-and-replication/subscription-temporary-table-panics.md)
- fixed: [A subscription exhausted one node after another](backup-and-replication/subscription-update-of-wide-rows-kills-nodes.md)
- fixed: [A subscription kept writing after its owner had lost its privileges](backup-and-replication/subscription-writes-after-owner-loses-privileges.md)
- fixed: [Suspicions about streams, backups and storage](backup-and-replication/suspicions-about-streams-backups-and-storage.md)
- fixed: [Temporary tables kept a subscription's copy from finishing](backup-and-replication/temporary-tables-block-initial-copy.md)
- fixed: [A transaction that was prepared at a crash fails the branch that replaces a lost checkpoint](backup-and-replication/undecided-notify-fails-rescue-branch.md)
- fixed: [The manual's way to undo a DELETE failed for a table with a generated column](backup-and-replication/undo-guide-fails-on-generated-column.md)
- fixed: [A publication of another table failed an update that changed no value](backup-and-replication/unrelated-publication-fails-equal-update.md)
- fixed: [An update that kept the primary key counted as a key update](backup-and-replication/wide-table-update-counts-as-key-update.md)
- fixed: [A write of no row made the stream send a dropped column](backup-and-replication/write-of-no-row-sends-dropped-column.md)

## cluster

- fixed: [A waiter for an advisory lock blocks a move](cluster/advisory-waiter-blocks-move.md)
- **open**: [A backlog in the client's pool keeps requests late after a short lack of capacity](cluster/backlog-in-client-pool-ends-goodput.md)
- fixed: [A burst of jsonb reads got a healthy node sealed](cluster/burst-of-jsonb-reads-seals-healthy-node.md)
- fixed: [Concurrent seals stall the logs of live nodes](cluster/concurrent-seals-stall-live-logs.md)
- fixed: [A controller that reached no node kept its term](cluster/controller-cut-from-nodes-blocks-failover.md)
- **partly fixed**: [Two controllers kept deposing each other](cluster/controllers-depose-each-other.md)
- fixed: [A cut just after another node's interruption sealed both nodes](cluster/cut-after-brief-loss-seals-healthy-node.md)
- fixed: [Cut-off nodes were not replaced if the only proxy ran beside the controller](cluster/cut-off-nodes-never-replaced-with-local-proxy.md)
- fixed: [A move that was then declined aborted every long migration](cluster/declined-drain-starves-schema-change.md)
- fixed: [Each dropped table left a partition](cluster/dropped-tables-leave-partitions.md)
- fixed: [The batches of a failover were warmed in turn](cluster/failover-batches-warm-in-turn.md)
- fixed: [A failover took 42 s because of an earlier cut](cluster/failover-waits-for-controller-tcp-backoff.md)
- **partly fixed**: [Failovers waited for unreachable witnesses](cluster/failovers-wait-for-unreachable-witnesses.md)
- fixed: [A handoff continued after its flush had failed](cluster/handoff-continues-after-failed-flush.md)
- fixed: [No node started for 50 s after a cut had healed](cluster/healed-cut-waits-for-agent-tcp-backoff.md)
- fixed: [`spate health` reported `down` while a draining node served](cluster/health-down-while-draining-node-serves.md)
- fixed: [A hot show waited up to a minute for the backoff of earlier splits](cluster/hot-shift-waits-for-split-backoff.md)
- fixed: [An idle transaction with a large cursor kept a drained node running](cluster/idle-streaming-cursor-blocks-scale-in.md)
- **partly fixed**: [Intermittent queues on all nodes kept a saturated one from being relieved](cluster/intermittent-queues-block-relief.md)
- fixed: [A controller that had lost most nodes sealed them if their load stopped](cluster/isolated-controller-seals-nodes-whose-load-stops.md)
- fixed: [An isolated controller sealed the majority](cluster/isolated-controller-seals-the-majority.md)
- fixed: [A stalled provisioner blocked drains](cluster/kubernetes-api-stall-blocks-drain.md)
- fixed: [A node that was saturated by queries of 25 ms shed no load](cluster/long-statements-never-relieve-node.md)
- **partly fixed**: [A long transaction never committed, because its CPU time caused moves](cluster/long-transaction-aborted-by-moves-that-it-causes.md)
- **partly fixed**: [A node with lossy links to its peers got healthy nodes sealed](cluster/lossy-peer-links-seal-healthy-node.md)
- fixed: [A proxy with a lossy network got healthy nodes sealed](cluster/lossy-proxy-seals-healthy-nodes.md)
- **partly fixed**: [A node whose path to storage loses packets was never replaced](cluster/lossy-storage-link-never-replaced.md)
- fixed: [A move did not wait for some interactive transactions](cluster/move-does-not-wait-for-some-transactions.md)
- fixed: [A new term seals a healthy node after a storage outage](cluster/new-term-seals-node-after-storage-outage.md)
- fixed: [After a reset of one end of a connection, an aborted transaction kept its locks for 15 s](cluster/one-sided-reset-keeps-row-locks.md)
- fixed: [A node that received nothing from storage kept its partitions for 10 s](cluster/one-way-storage-cut-stalls-node-10-seconds.md)
- fixed: [An open schema change kept new nodes from serving](cluster/open-schema-change-blocks-joining-nodes.md)
- fixed: [An overload of 40 ms queries waits for 10 s instead of being refused](cluster/overload-of-long-statements-waits-10-seconds.md)
- fixed: [The deadline of a first request aborted a later statement](cluster/owner-deadline-outlives-request.md)
- fixed: [Partitions moved to a node that no proxy reached](cluster/partitions-move-to-node-without-proxy-path.md)
- **open**: [A paused node that was overloaded is replaced a second later than another](cluster/paused-overloaded-node-is-replaced-late.md)
- fixed: [`spate scale N` overrode a scheduled minimum without saying so](cluster/pinned-count-overrides-period-silently.md)
- fixed: [An outage of the provisioner counted as the start time of a node](cluster/provisioner-outage-counts-as-start-time.md)
- fixed: [A cut from a proxy that had just been interrupted lasted over 3 s](cluster/proxy-cut-after-brief-loss-exceeds-3-seconds.md)
- **partly fixed**: [A proxy without storage missed a takeover](cluster/proxy-without-storage-misses-takeover.md)
- fixed: [A READ ONLY transaction with only quick statements did not survive its node](cluster/quick-reader-is-lost-with-its-node.md)
- **open**: [One short run in a hundred lifts the limit on long statements](cluster/rare-short-runs-lift-limit.md)
- **partly fixed**: [A rolling restart fails READ ONLY transactions](cluster/read-only-fails-in-rolling-restart.md)
- fixed: [A move failed a READ ONLY transaction with an advisory lock](cluster/read-only-with-advisory-lock-fails-by-move.md)
- fixed: [Every replacement started on the faulty machine](cluster/replacements-restart-on-faulty-machine.md)
- fixed: [Reports got the short requests of their partition refused](cluster/reports-get-short-requests-refused.md)
- fixed: [Reports on one partition got the queries of other partitions refused](cluster/reports-starve-queries-of-other-partition.md)
- fixed: [Resets at the controller sealed every node](cluster/resetting-firewall-seals-healthy-nodes.md)
- fixed: [A restart with 8,192 partitions failed transactions of one request](cluster/restart-with-many-partitions-fails-single-requests.md)
- **open**: [Under a lasting overload, retries take ten times as long as the mean](cluster/retries-are-late-under-lasting-overload.md)
- **open**: [Clients that retry on a held connection fill their pool while a node cannot be replaced](cluster/retries-on-held-connections-fill-pool.md)
- fixed: [Retries on held connections kept their priority beyond 8 s](cluster/retries-starve-first-attempts.md)
- fixed: [A rolling restart failed a request that was older than 400 ms](cluster/rolling-restart-fails-slow-single-request.md)
- fixed: [A scale-in kept only the zone whose agent was down](cluster/scale-in-keeps-only-zone-of-stopped-agent.md)
- fixed: [Scheduled nodes were late after a controller change](cluster/scheduled-nodes-late-after-controller-change.md)
- fixed: [Most nodes cut off at once were sealed after up to 3 s](cluster/seal-of-most-nodes-takes-3-s.md)
- fixed: [A seal outlasted overlapping faults](cluster/seal-outlasts-overlapping-faults.md)
- **open**: [The seal of a stalled log waits for the same slow PUTs, several times](cluster/seal-waits-for-slow-log-puts.md)
- fixed: [One client that gave up delayed the retries of a closed loop](cluster/shedding-starves-retries-on-held-connections.md)
- **partly fixed**: [A one-row lookup was refused because a report had the same letters](cluster/short-query-refused-as-other-text.md)
- fixed: [A cluster whose nodes took over a minute to start never got one](cluster/slow-node-start-never-completes.md)
- **open**: [READ ONLY DEFERRABLE gets 40001 while a drained node is sealed on slow storage](cluster/slow-seal-of-drained-node-fails-readers.md)
- **partly fixed**: [A node without storage was never replaced while the store was slow](cluster/slow-store-never-replaces-cut-off-node.md)
- fixed: [`spate_split` waited for its own transaction](cluster/split-after-bulk-write-never-returns.md)
- fixed: [spate_split gave XX000 for a key over 4 KiB](cluster/split-with-long-key-gives-internal-error.md)
- fixed: [`--spread` of a uuid key spread an empty range](cluster/spread-of-uuid-key-does-nothing.md)
- fixed: [The start of 900 clients grew the cluster to its maximum](cluster/start-of-clients-grows-cluster-to-maximum.md)
- **open**: [A node with a tenth of its core keeps more load than it can serve](cluster/starved-node-keeps-too-much-load.md)
- fixed: [A subscription on a small node stalled its heartbeats](cluster/subscription-starves-sockets-of-node.md)
- fixed: [An undecided schema change stopped every transaction](cluster/undecided-schema-change-stops-all-nodes.md)
- fixed: [Partitions went to a node that the controller could not dial](cluster/undialable-successor-never-gets-partitions.md)
- fixed: [Large parameters over a slow proxy uplink got healthy nodes drained](cluster/uploads-drain-healthy-node.md)
- **partly fixed**: [A write that was sent to a paused busy node waited for over 2 s](cluster/write-waits-for-recovery-of-paused-node.md)
- **partly fixed**: [A writer waited without bound for the read copy of an unreachable node](cluster/writer-waits-for-copy-of-unreachable-node.md)

## constraints-and-triggers

- fixed: [Referential actions after a large insert wrote one file per row](constraints-and-triggers/actions-after-bulk-insert-write-file-per-row.md)
- fixed: [The condition of an AFTER trigger was evaluated at the end of the statement](constraints-and-triggers/after-trigger-condition-evaluated-late.md)
- fixed: [With an AFTER trigger, a DELETE scanned the child table once per row](constraints-and-triggers/after-trigger-rescans-children-per-row.md)
- fixed: [AFTER triggers ran after the referential actions of all rows](constraints-and-triggers/after-trigger-runs-after-all-cascades.md)
- fixed: [ANALYZE failed on an index in two groups](constraints-and-triggers/analyze-fails-on-nullable-foreign-key-index.md)
- fixed: [A BEFORE trigger saw a value that violated its domain](constraints-and-triggers/before-trigger-precedes-domain-check.md)
- fixed: [ON UPDATE CASCADE scanned a junction table once per parent row](constraints-and-triggers/cascade-by-row-rescans-junction-table.md)
- fixed: [ON UPDATE CASCADE changed a GENERATED ALWAYS column](constraints-and-triggers/cascade-changes-generated-always-identity.md)
- fixed: [A cascade deleted rows that a trigger had moved](constraints-and-triggers/cascade-deletes-reparented-rows.md)
- fixed: [ON UPDATE CASCADE moved children twice](constraints-and-triggers/cascade-update-moves-children-twice.md)
- fixed: [Routines in defaults and checks missed the statement's earlier rows](constraints-and-triggers/default-and-check-functions-miss-earlier-rows.md)
- fixed: [A deferred MATCH FULL was checked at once](constraints-and-triggers/deferred-match-full-checked-immediately.md)
- fixed: [A DELETE under another search path removed the unique entry of another row](constraints-and-triggers/delete-under-other-search-path-removes-entry-of-other-row.md)
- fixed: [Foreign-key checks failed in every 256th partition group](constraints-and-triggers/foreign-key-check-fails-in-every-256th-group.md)
- fixed: [A cascade wrote to the dropped storage of a table](constraints-and-triggers/foreign-key-uses-dropped-table-layout.md)
- fixed: [A later referential action repaired an invalid SET DEFAULT](constraints-and-triggers/later-action-repairs-invalid-default.md)
- fixed: [A cascade deleted rows that a NO ACTION key protects in PostgreSQL](constraints-and-triggers/no-action-check-follows-all-cascades.md)
- fixed: [In a wide table, foreign keys misjudged whether their columns had changed](constraints-and-triggers/not-valid-foreign-key-blocks-updates-of-wide-table.md)
- fixed: [A NULL row passed as a record argument had no fields](constraints-and-triggers/null-trigger-row-as-record-argument-fails.md)
- fixed: [Two cascading keys on one column moved a child to the wrong parent](constraints-and-triggers/overlapping-cascades-move-child-twice.md)
- fixed: [An AFTER trigger preceded its row's foreign-key check](constraints-and-triggers/pending-cascade-delays-foreign-key-check.md)
- fixed: [A DELETE of several rows cascaded past the RESTRICT of an earlier row](constraints-and-triggers/referential-actions-run-by-constraint-not-row.md)
- fixed: [The deferred check of a rolled-back row failed the commit](constraints-and-triggers/rolled-back-deferred-check-fails-commit.md)
- fixed: [Deleting a parent row conflicted with every write to the child table](constraints-and-triggers/routine-index-foreign-key-conflicts.md)
- fixed: [SELECT INTO OLD or NEW assigned by position](constraints-and-triggers/select-into-old-or-new-assigns-by-position.md)
- fixed: [A statement that passed in memory got 23503 once its events spilled](constraints-and-triggers/spilled-check-rejects-valid-statement.md)
- fixed: [ROW(new.*) in a trigger condition followed the table's columns](constraints-and-triggers/trigger-condition-with-star-follows-columns.md)
- fixed: [A trigger on a generated column missed the change of a BEFORE trigger](constraints-and-triggers/update-of-generated-column-does-not-fire.md)

## dump

- fixed: [A default with AT TIME ZONE could not be restored](dump/dump-at-time-zone-default-loses-table.md)
- fixed: [A dump called a later overload](dump/dump-binds-later-overload.md)
- fixed: [A dump changed an earlier version's view with (x).name and column aliases](dump/dump-changes-old-aliased-row-selection.md)
- fixed: [A dump made citext comparisons case-sensitive](dump/dump-citext-comparisons-become-case-sensitive.md)
- fixed: [A generated column alias of a join was ambiguous or too long](dump/dump-generated-join-alias-is-invalid.md)
- fixed: [Every dump held a GRANT on pg_catalog](dump/dump-grants-on-pg-catalog.md)
- fixed: [A view grouped by a primary key did not restore after ADD COLUMN](dump/dump-grouped-view-after-add-column.md)
- fixed: [A dumped view that groups by a primary key and uses json is not restored](dump/dump-grouped-view-with-json-after-add-column.md)
- fixed: [A dump changed the meaning of IN lists](dump/dump-in-list-changes-type.md)
- fixed: [A trigger on UPDATE OF and TRUNCATE was dumped with a syntax error](dump/dump-misplaces-columns-of-truncate-trigger.md)
- fixed: [Two definitions do not survive a dump](dump/dump-of-enum-cast-or-citext-join.md)
- fixed: [A view with (t).* followed later columns, and its dump did not restore](dump/dump-of-expanded-row-is-ambiguous.md)
- fixed: [The dump of a grouped view with (x).name and column aliases did not restore](dump/dump-of-grouped-aliased-row-view-not-restorable.md)
- fixed: [The dump of a view with ambiguous aliases does not restore](dump/dump-of-views-with-ambiguous-aliases.md)
- fixed: [The dump of an old implicit enum conversion did not restore](dump/dump-old-enum-concatenation-not-restorable.md)
- fixed: [citext_pattern_ops was dumped without its schema](dump/dump-omits-schema-of-citext-operator-class.md)
- **partly fixed**: [A regtype value of citext is dumped without its schema](dump/dump-omits-schema-of-citext-regtype.md)
- fixed: [pg_dump failed with citext and a function in FROM](dump/dump-panics-with-citext-and-from-function.md)
- fixed: [A dump truncated an interval constant to the fields of a column](dump/dump-truncates-interval-constant.md)
- fixed: [A dump with ON CONFLICT in a standard body did not restore](dump/dump-upsert-body-not-restorable.md)
- fixed: [A view that calls a function of its own row type was not restored](dump/dump-view-function-cycle-not-restorable.md)
- fixed: [A view that groups by a primary key could not be restored](dump/dump-view-grouped-by-primary-key-not-restorable.md)
- fixed: [A whole row in a dumped view lacked later columns](dump/dump-whole-row-lacks-added-column.md)
- fixed: [A whole row of a view in a dumped view lacked later columns](dump/dump-whole-row-of-view-lacks-added-column.md)
- fixed: [Three accepted schemas were not restored from their dumps](dump/dumps-of-test-schemas-are-not-restored.md)
- fixed: [A foreign key between different array types did not restore](dump/foreign-key-between-array-types-breaks-dump.md)
- fixed: [A foreign key to an unlogged table did not restore](dump/foreign-key-to-unlogged-table-breaks-dump.md)
- **partly fixed**: [Spate and PostgreSQL accept different spellings of a storage parameter](dump/index-option-spelling-breaks-dump.md)
- fixed: [A dump lacked the storage parameters of an index](dump/index-options-missing-from-dump.md)
- fixed: [PostgreSQL restored a call as a cast to a type of the same name](dump/later-type-turns-dumped-call-into-cast.md)
- fixed: [PostgreSQL refused a printed BETWEEN on citext, and a printed grouped view](dump/printed-between-and-grouped-view-are-refused.md)
- fixed: [A dump added an identity twice](dump/serial-changed-to-identity-breaks-dump.md)
- fixed: [A storage parameter with a sign directly before the decimal point broke the dump](dump/signed-fraction-option-breaks-dump.md)
- **partly fixed**: [Views that PostgreSQL accepts got 42P21](dump/valid-collations-refused-in-view.md)
- fixed: [A regtype constant of citext was qualified although the search path had its schema](dump/visible-citext-constant-is-qualified.md)

## locks

- fixed: [An active transaction lost its retry locks](locks/active-transaction-loses-retry-locks.md)
- fixed: [The commit of ADD COLUMN deadlocked with a holder](locks/add-column-commit-deadlock-never-detected.md)
- **open**: [A deadlock with the commit of ADD COLUMN lasts 4 s](locks/add-column-deadlock-stalls-writers-4-seconds.md)
- **open**: [A cycle through the order of an advisory lock's queue aborts a transaction](locks/advisory-queue-order-reported-as-deadlock.md)
- fixed: [A later failure undid pg_advisory_unlock](locks/advisory-unlock-undone-by-later-failure.md)
- fixed: [Alternating blockers hide a deadlock](locks/alternating-blockers-hide-deadlock.md)
- fixed: [Readers of two keys starved the oldest commit](locks/alternating-readers-starve-commit.md)
- fixed: [Learned locks changed results](locks/automatic-locks-change-results.md)
- fixed: [A cancellation undid the lock calls of its statement](locks/cancellation-undoes-advisory-unlock.md)
- **open**: [A foreign-key check beyond 16,384 parents takes no lock](locks/check-beyond-limit-does-not-lock-parent.md)
- fixed: [A waiting child hid the deadlocks of ADD COLUMN](locks/child-hides-deadlock.md)
- fixed: [The checker of claims ignored the requests of disconnected clients](locks/claim-skips-unrequested-seat.md)
- fixed: [Giving up a claimed entry released the protection of an earlier read](locks/claim-unlock-drops-read-lock.md)
- fixed: [A commit repeated its reads of system tables under the join lock](locks/commit-recheck-blocks-all-databases.md)
- **partly fixed**: [CREATE INDEX CONCURRENTLY held the catalog lock for as long as a load lasted](locks/concurrent-index-holds-catalog-lock-during-load.md)
- fixed: [CREATE INDEX CONCURRENTLY ignored lock_timeout](locks/concurrent-index-ignores-lock-timeout.md)
- fixed: [A conditional FOR UPDATE cursor failed after it had waited for an inserter](locks/conditional-cursor-fails-after-waiting-for-child-inserter.md)
- fixed: [A conditional lock of keys on two nodes deadlocked with the inserter of a child](locks/conditional-key-list-deadlocks-across-nodes.md)
- fixed: [A conditional FOR UPDATE of a list of keys deadlocked with an inserter](locks/conditional-key-list-lock-deadlocks-with-child-inserter.md)
- fixed: [A counter update waited for one on another column of its sum](locks/counter-update-waits-for-other-column-of-sum.md)
- fixed: [A deadlock through a counter update was never detected](locks/counter-waiter-hides-deadlock.md)
- fixed: [A cursor kept its locks on rows that its condition rejected](locks/cursor-keeps-locks-on-rejected-rows.md)
- fixed: [A cursor locked ahead below a window function, and below a second WITH query](locks/cursor-locks-ahead-below-window-or-second-cte.md)
- fixed: [A cursor over a locking WITH query returned unlocked rows](locks/cursor-over-locking-cte-returns-unlocked-rows.md)
- fixed: [A cursor over a join locked its first table ahead](locks/cursor-over-locking-join-locks-ahead.md)
- fixed: [A cursor over a sorted list of keys locked ahead](locks/cursor-over-sorted-key-list-returns-unlocked-rows.md)
- fixed: [A cursor with a volatile output joined a WITH query one row at a time](locks/cursor-with-volatile-output-joins-row-by-row.md)
- fixed: [Deadlock probes multiplied exponentially](locks/deadlock-probes-multiply-without-bound.md)
- fixed: [The cause of an abort on another node was lost](locks/deadlock-reported-as-conflict.md)
- fixed: [Deadlock victims that retry at once slow the oldest writer](locks/deadlock-victims-slow-the-oldest-writer.md)
- fixed: [Retried deadlock victims starved the oldest transaction](locks/deadlock-victims-starve-oldest-transaction.md)
- fixed: [A DELETE that deleted nothing waited for inserts of children](locks/delete-of-no-row-conflicts-with-child-inserts.md)
- fixed: [A disconnect during a large result leaked an advisory lock](locks/disconnect-leaks-session-advisory-lock.md)
- fixed: [ON CONFLICT DO NOTHING starved a writer of the row](locks/do-nothing-holders-starve-row-writer.md)
- fixed: [ON CONFLICT DO NOTHING locks the existing row](locks/do-nothing-locks-existing-row.md)
- fixed: [ON CONFLICT DO NOTHING starved a deletion](locks/do-nothing-stream-starves-delete.md)
- fixed: [ON CONFLICT DO NOTHING deadlocked with a deletion](locks/do-nothing-then-delete-deadlocks.md)
- fixed: [DROP DATABASE failed if a session had a temporary table](locks/drop-database-deadlocks-with-temporary-tables.md)
- fixed: [A COPY with an EXECUTE trigger blocked ADD COLUMN on every table](locks/dynamic-load-blocks-unrelated-tables.md)
- fixed: [EXISTS did not evaluate the outputs of a subquery with a locking clause](locks/exists-skips-locked-outputs.md)
- fixed: [A READ ONLY transaction lost its table lock at a node failure, and committed](locks/failover-drops-table-lock-of-read-only-transaction.md)
- fixed: [FOR UPDATE of an own row admitted FOR KEY SHARE](locks/for-update-of-own-row-admits-key-share.md)
- fixed: [A foreign-key check took no row lock](locks/foreign-key-check-takes-no-row-lock.md)
- fixed: [The holder of another counter caused a false deadlock](locks/holder-of-other-counter-causes-false-deadlock.md)
- fixed: [An idle holder of a shared advisory lock hid a deadlock](locks/idle-advisory-holder-hides-deadlock.md)
- fixed: [Short holders of FOR KEY SHARE postponed lock_timeout behind an idle one](locks/idle-key-share-holder-escapes-lock-timeout.md)
- fixed: [An idle holder of FOR KEY SHARE delayed the detection of a deadlock](locks/idle-key-share-holder-hides-deadlock.md)
- **open**: [An insert waits beyond its lock_timeout for a key that a large transaction has found absent](locks/insert-waits-for-absent-key-of-large-transaction.md)
- **open**: [An update by a holder of FOR KEY SHARE deadlocks with a waiting change of the key](locks/key-change-deadlocks-with-updating-key-sharer.md)
- fixed: [An UPDATE of a key starved behind inserts of children](locks/key-change-starves-behind-child-inserts.md)
- fixed: [A FOR KEY SHARE cursor omitted rows](locks/key-share-cursor-omits-rows.md)
- fixed: [A deadlock through `FOR KEY SHARE` is never detected](locks/key-share-deadlock-never-detected.md)
- fixed: [FOR KEY SHARE did not protect the keys](locks/key-share-lock-does-not-protect-keys.md)
- fixed: [A retried transaction with shared row locks starved](locks/key-share-of-updated-row-starves.md)
- fixed: [FOR KEY SHARE ended a node during CREATE UNIQUE INDEX CONCURRENTLY](locks/key-share-panics-on-prepared-counter.md)
- fixed: [One new row of a large upsert blocked FOR KEY SHARE on all its rows](locks/key-share-refused-beside-large-upsert.md)
- fixed: [FOR KEY SHARE of a retry skipped, or failed on, a row without a conflicting lock](locks/key-share-retry-skips-unlocked-row.md)
- fixed: [Overlapping FOR KEY SHARE locks starve a deletion](locks/key-share-stream-starves-delete.md)
- fixed: [A large `UPDATE` never commits beside foreign key checks](locks/large-write-starves-behind-foreign-key-checks.md)
- fixed: [Learned read locks failed transactions that only read](locks/learned-locks-fail-readers.md)
- fixed: [A retry skipped the row that its own earlier attempt had locked](locks/lock-of-abandoned-attempt.md)
- fixed: [FOR UPDATE returned a row that a routine in its select list changed](locks/lock-returns-row-changed-by-its-output.md)
- fixed: [FOR UPDATE returned a row that its own WITH query had changed](locks/lock-returns-row-changed-by-with-query.md)
- fixed: [LOCK TABLE admitted FOR UPDATE through a node that joined later](locks/lock-table-admits-for-update-through-new-node.md)
- fixed: [lock_timeout failed a plain SELECT](locks/lock-timeout-fails-plain-select.md)
- **partly fixed**: [Writers with a short lock_timeout starved a retry](locks/lock-timeout-of-writers-starves-retry.md)
- fixed: [A waiter past its lock timeout spun on an undone reservation](locks/lock-timeout-spins-on-undone-reservation.md)
- fixed: [lock_timeout summed the waits for several holders of FOR KEY SHARE](locks/lock-timeout-sums-key-share-holders.md)
- fixed: [A failed check of advisory locks restarted an open transaction from its start](locks/lock-verification-restarts-whole-transaction.md)
- fixed: [A locking read waited a second for each row of one writer](locks/locking-reads-wait-per-row.md)
- fixed: [FOR UPDATE evaluated outputs out of order](locks/locking-select-reorders-outputs.md)
- fixed: [A locking subquery in RETURNING returned the deleted row](locks/locking-subquery-returns-deleted-row.md)
- fixed: [Locks outlived an acknowledged commit](locks/locks-outlive-acknowledged-commit.md)
- fixed: [A long deadlock cycle was never detected](locks/long-deadlock-cycle-not-detected.md)
- fixed: [A lost request left a session-level advisory lock that no session held](locks/lost-request-leaks-session-lock.md)
- fixed: [An action of MERGE read the currval of the last source row](locks/merge-action-reads-last-value-of-source.md)
- fixed: [MERGE evaluated later conditions before the RETURNING list of a row](locks/merge-evaluates-conditions-before-returning.md)
- fixed: [MERGE took no lock before it changed a row](locks/merge-ignores-commit-of-earlier-lock-holder.md)
- fixed: [CREATE ROLE deadlocked after a statement that had changed nothing](locks/noop-ddl-before-create-role-deadlocks.md)
- fixed: [Younger transactions keep overtaking the oldest waiter for a row](locks/overtaken-oldest-waiter.md)
- fixed: [Rejected rows stayed locked after an interrupted parallel round](locks/parallel-lock-round-keeps-rejected-rows.md)
- fixed: [A plain SELECT waited without bound](locks/plain-read-hangs-behind-waiter-of-idle-transaction.md)
- fixed: [Retried range readers starved an older writer](locks/range-readers-overtake-older-writer.md)
- **partly fixed**: [A read copy made lock_timeout fail a write](locks/read-copy-counts-as-requested-lock.md)
- fixed: [Deadlock victims that reconnect starve the oldest transaction](locks/reconnecting-victims-starve-oldest-transaction.md)
- **open**: [An insert that must wait for its parent's holder can abort that holder](locks/refused-insert-aborts-holder-of-parent.md)
- fixed: [A row that FOR SHARE rejects stayed locked after FOR KEY SHARE](locks/rejected-row-keeps-upgraded-shared-lock.md)
- fixed: [A rejected row of a shared locking query lost the lock of a subquery](locks/rejected-shared-row-loses-subquery-lock.md)
- **open**: [Two DELETEs that reject their row deadlock after counter updates](locks/rejecting-delete-deadlocks-after-counter-updates.md)
- fixed: [Locking one row again lifts the bound on absent keys](locks/relocked-row-lifts-bound-on-absent-locks.md)
- fixed: [Seats could not be returned to a sold-out counter](locks/restock-starves-behind-sold-out-buyers.md)
- **partly fixed**: [A retry lock deadlocks the workers of a queue](locks/retry-lock-deadlocks-queue-worker.md)
- fixed: [A plain scan of a retry waited for as long as another transaction was idle](locks/retry-read-waits-for-idle-transaction.md)
- fixed: [A retry's scan waits for an idle transaction through a blocked reader](locks/retry-scan-waits-for-idle-transaction-through-blocked-reader.md)
- **partly fixed**: [Migrations of two databases deadlocked when each created a role](locks/role-changes-after-schema-changes-deadlock.md)
- fixed: [A migration that created a role failed the migrations of other databases](locks/role-in-migration-fails-other-migrations.md)
- fixed: [ROLLBACK TO releases an advisory lock that an older cursor took](locks/rollback-releases-advisory-lock-of-older-cursor.md)
- fixed: [A holder of a counter's row hid a deadlock with a range reader](locks/row-holder-hides-deadlock-of-counter-update.md)
- fixed: [Rolling back a large `UPDATE` releases earlier row locks](locks/savepoint-rollback-drops-earlier-row-lock.md)
- fixed: [ROLLBACK TO kept the locks taken after the savepoint](locks/savepoint-rollback-keeps-locks.md)
- fixed: [Changes of schemas in two databases still waited for each other](locks/schema-grants-of-two-databases-share-lock.md)
- fixed: [A rejected row stayed locked after an earlier, weaker lock](locks/second-lock-request-keeps-lock-on-rejected-row.md)
- fixed: [A SELECT waited 30 s for a paused node, and got 40003](locks/select-waits-30-seconds-then-40003.md)
- fixed: [A deadlock through a session-level lock was missed in COPY and FETCH](locks/session-lock-deadlock-in-copy-or-fetch-not-detected.md)
- fixed: [A deadlock through a session-level lock lasted for 100 retries](locks/session-lock-deadlock-outlasts-retries.md)
- fixed: [A deadlock between a concurrent index build and a session-level lock was missed](locks/session-lock-deadlock-with-concurrent-index-not-detected.md)
- fixed: [Session-level lock functions waited without bound for a failed partition](locks/session-lock-functions-wait-without-bound.md)
- fixed: [An exclusive lock was granted before the shared holder had committed](locks/shared-lock-released-before-commit.md)
- fixed: [A transaction of one request committed after losing its lock](locks/single-request-commits-after-losing-lock.md)
- fixed: [SKIP LOCKED omitted an unlocked row whose sort key had changed](locks/skip-locked-omits-unlocked-row-with-changed-sort-key.md)
- fixed: [SKIP LOCKED over an undone counter update missed a conflict](locks/skip-locked-over-undone-counter-update-misses-conflict.md)
- fixed: [One SKIP LOCKED claim returned a row twice](locks/skip-locked-returns-row-twice.md)
- fixed: [SKIP LOCKED returned a row with another row's join partner](locks/skip-locked-returns-row-with-wrong-join-partner.md)
- fixed: [An ordered SKIP LOCKED claim returned a rescheduled row at its old position](locks/skip-locked-returns-rows-out-of-order.md)
- fixed: [A SKIP LOCKED scan skipped the row of its own lost attempt](locks/skip-locked-scan-skips-row-of-own-lost-attempt.md)
- fixed: [SKIP LOCKED permitted write skew on serial IDs from 65,536](locks/skip-locked-shard-probe-write-skew.md)
- **partly fixed**: [A SKIP LOCKED scan that skipped nothing was not serializable](locks/skip-locked-write-skew.md)
- fixed: [A slow reader blocked `pg_try_advisory_lock_shared`](locks/slow-reader-blocks-try-advisory-lock.md)
- **open**: [A sorted locking cursor waits for a row that its conditions reject](locks/sorted-cursor-waits-for-rejected-row.md)
- fixed: [A cursor over a sorted list of keys got 40001 after a change of a tested column](locks/sorted-key-cursor-fails-after-lock-wait.md)
- fixed: [An update of an unfetched row failed a cursor over a sorted list of keys](locks/sorted-key-list-cursor-fails-after-update-of-unfetched-row.md)
- fixed: [A rollback dropped a spilled catalog lock, and a committed table was overwritten](locks/spilled-catalog-lock-lost-at-rollback.md)
- fixed: [Overlapping locking scans starved a large commit](locks/spilled-commit-starves-behind-scans.md)
- fixed: [A statement after a lock missed the previous holder's commit](locks/stale-read-after-lock.md)
- fixed: [statement_timeout did not end a lock wait in a commit](locks/statement-timeout-ignores-lock-wait-in-commit.md)
- fixed: [A storage stall expired a live session's advisory lock](locks/storage-stall-expires-live-session-lock.md)
- fixed: [A retry with very many reads starved](locks/summarized-reads-starve-retry.md)
- fixed: [Suspicions about locks, sequences and sessions that were no bugs](locks/suspicions-about-locks-and-sessions.md)
- fixed: [`pg_advisory_lock` failed with 57014, and the session had the lock](locks/timed-out-advisory-lock-call-keeps-lock.md)
- fixed: [pg_try_advisory_lock failed on its own lost grant](locks/try-lock-fails-on-its-own-lost-grant.md)
- fixed: [pg_try_advisory_lock_shared failed beside shared holders](locks/try-shared-lock-fails-without-conflict.md)
- fixed: [Two sessions ran statements under one advisory lock](locks/two-sessions-in-one-critical-section.md)
- fixed: [An undecided delta blocks its counter while a younger holder is idle](locks/undecided-delta-blocks-counter-behind-younger-holder.md)
- fixed: [An unused output of a FOR UPDATE subquery raised 22012](locks/unused-locked-output-is-evaluated.md)
- fixed: [A locking subquery in the assignments of an upsert or MERGE returned a changed row](locks/upsert-locking-subquery-returns-changed-row.md)
- fixed: [A waiting DELETE deadlocks with the update of a FOR KEY SHARE holder](locks/waiting-delete-deadlocks-key-share-holder.md)
- **open**: [A writer waits beyond its lock_timeout for a counter update that matched nothing](locks/writer-waits-for-rejected-counter-update.md)

## log-and-files

- fixed: [A large transaction left its node without free memory](log-and-files/cached-tails-retain-replaced-runs.md)
- fixed: [The collector deleted live files behind a lost slot](log-and-files/collector-deletes-files-behind-lost-slot.md)
- fixed: [The collector deleted live files after a log's last slot was lost](log-and-files/collector-deletes-live-files-after-lost-slot.md)
- fixed: [Deleted wide rows stayed in storage](log-and-files/deleted-wide-rows-never-reclaimed.md)
- fixed: [One empty entry of a log prevented the failover of its node](log-and-files/empty-log-entry-blocks-failover.md)
- fixed: [The entries of a writer that resumed after its log was collected stayed for good](log-and-files/entries-of-resumed-writer-never-collected.md)
- fixed: [An idle transaction retains old versions without a bound](log-and-files/idle-transaction-retains-unbounded-storage.md)
- fixed: [Only the slots recorded how far a log had advanced](log-and-files/log-has-no-head-object.md)
- fixed: [A storage pause ended a node whose open slot exceeded 256 MiB](log-and-files/log-slot-exceeds-object-limit.md)
- fixed: [A lookup of outcomes could hold 280 slots of any size](log-and-files/lookup-holds-whole-log-in-memory.md)
- fixed: [One lost copy of a slot made the creation of a branch fail](log-and-files/lost-entry-copy-fails-branch-create.md)
- fixed: [One lost slot of the ring dropped every later commit](log-and-files/lost-slot-at-end-of-read-round-drops-later-commits.md)
- fixed: [A lost slot was logged without its name](log-and-files/lost-slot-not-logged-by-name.md)
- fixed: [48 consecutive lost slots were taken for the end of the log](log-and-files/lost-slots-taken-for-log-end.md)
- fixed: [A lost segment was reported under a name that it never had](log-and-files/lost-spare-segment-reported-under-unused-name.md)
- fixed: [An old snapshot waited for storage once per row](log-and-files/old-snapshot-reads-history-row-by-row.md)
- fixed: [One lost slot dropped every later commit](log-and-files/one-lost-slot-at-end-of-seal-round.md)
- fixed: [One lost object stopped the recovery of a log that had a write during its seal](log-and-files/only-copy-of-slot-written-during-seal.md)
- fixed: [A page evicts the filter that it was loaded with](log-and-files/page-evicts-filter-in-use.md)
- fixed: [Recovery failed for good on a row with over 256 MiB of versions](log-and-files/recovery-file-exceeds-object-limit.md)
- fixed: [Recovery held the whole replayed log in the controller's memory](log-and-files/recovery-holds-whole-log-in-memory.md)
- **partly fixed**: [The loss of the last slots went unnoticed after a crash of the controllers](log-and-files/reported-count-lost-with-controller.md)
- **open**: [A running reader retains every later version](log-and-files/running-reader-retains-every-version.md)
- fixed: [Slots under spare names outlived their collection](log-and-files/spare-slots-outlive-collection.md)
- fixed: [Stale reads through witnesses](log-and-files/stale-reads-through-witnesses.md)
- fixed: [One throttled prefix stops a node's commits](log-and-files/throttled-head-prefix-seals-healthy-node.md)
- fixed: [`CREATE UNIQUE INDEX` on unordered keys stalls beyond the cache](log-and-files/unique-index-on-random-keys-stalls.md)

## object-storage

- fixed: [A store that became full during a backup stayed full](object-storage/backup-pin-keeps-store-full.md)
- **partly fixed**: [In a full store, deleting a branch destroyed it but kept its pins](object-storage/branch-delete-cannot-free-full-store.md)
- fixed: [The files of a canceled load kept the store full for good](object-storage/canceled-load-keeps-store-full.md)
- **partly fixed**: [CREATE INDEX CONCURRENTLY filled the store for good](object-storage/concurrent-index-keeps-store-full.md)
- fixed: [CREATE INDEX CONCURRENTLY still filled a nearly full store](object-storage/concurrent-index-overshoots-space-guard.md)
- fixed: [A deleted branch stayed registered if the bucket got space soon](object-storage/deleted-branch-stays-after-quota-is-raised.md)
- fixed: [Under a write rate limit, log slots were not deleted](object-storage/deletes-starve-under-throttling.md)
- fixed: [An expiry rule for large objects went unnoticed](object-storage/expiry-rule-with-size-filter-unnoticed.md)
- fixed: [One transient error hid a lifecycle rule that deletes the data](object-storage/failed-lifecycle-request-accepts-expiry-rule.md)
- fixed: [A store that became full after a scale-in blocked the collector](object-storage/full-store-blocks-collector-in-ring-retirement.md)
- fixed: [A full store got every healthy node sealed](object-storage/full-store-seals-all-nodes.md)
- fixed: [A storage node that reached only one replica failed 40% of the large PUTs](object-storage/half-joined-storage-node-fails-large-puts.md)
- fixed: [Expired temporary credentials were never reloaded on MinIO](object-storage/minio-expired-credentials-not-refreshed.md)
- fixed: [A graceful restart of MinIO ended compute nodes](object-storage/minio-restart-exits-compute-nodes.md)
- fixed: [One failing request was reported as an outage of storage](object-storage/one-failing-request-reported-as-outage.md)
- fixed: [One full disk of a large store got healthy nodes sealed](object-storage/one-full-storage-disk-seals-healthy-nodes.md)
- fixed: [One throttled upload made an idle cluster refuse every transaction](object-storage/one-refused-upload-stops-all-transactions.md)
- fixed: [One throttled checkpoint made an idle cluster refuse every transaction](object-storage/one-throttled-checkpoint-stops-all-transactions.md)
- fixed: [Objects under `probe/` were never collected](object-storage/probe-objects-never-collected.md)
- fixed: [Logs stayed stalled after an outage that lost requests](object-storage/return-from-outage-waits-for-attempt-timeout.md)
- fixed: [A slot that found no budget for a hedge stalled its log for a second](object-storage/slot-without-hedge-budget-waits-for-timeout.md)
- fixed: [A slow leader handed over its shard, and the election never ended](object-storage/slow-and-dead-storage-nodes-elect-no-leader.md)
- fixed: [One slow storage node stalled the commits of every log whose head it held](object-storage/slow-storage-node-stalls-commits.md)
- fixed: [Faults of a store that no client sees](object-storage/store-faults-that-no-client-sees.md)
- fixed: [A disk of another deployment overwrote both healthy replicas](object-storage/store-foreign-disk-overwrites-replicas.md)
- fixed: [One replica's hung disk blocked cold reads](object-storage/store-hung-disk-blocks-reads.md)
- fixed: [A storage node with a stalled disk stayed ready](object-storage/store-lagging-replica-reports-ready.md)
- fixed: [One cut link between two storage nodes stopped all commits](object-storage/store-link-cut-stops-database.md)
- fixed: [A storage node at a new address stopped the database](object-storage/store-new-address-leader-unreachable.md)
- fixed: [One unreadable sector kept a storage node from starting](object-storage/store-read-error-prevents-start.md)
- fixed: [A storage node with a corrupt disk was ready at once](object-storage/store-ready-before-scrub.md)
- fixed: [Repeated signed headers multiplied memory before authentication](object-storage/store-repeated-signed-headers.md)
- fixed: [A replaced storage machine returned and voted](object-storage/store-replaced-node-returns.md)
- fixed: [A rebuilt storage node forgot repaired bodies](object-storage/store-restart-forgets-repaired-bodies.md)
- fixed: [A storage node's first scrub skipped the last writes](object-storage/store-scrub-skips-last-writes.md)
- fixed: [One replica's stalled disk blocked large PUTs](object-storage/store-stalled-disk-blocks-large-puts.md)
- fixed: [A compaction filled the store again and again](object-storage/superseded-rows-keep-store-full.md)
- fixed: [Suspending versioning could delete the current version of a head](object-storage/suspended-versioning-deletes-current-head.md)
- fixed: [The S3 client did not follow a 307](object-storage/temporary-redirect-not-followed.md)
- fixed: [A client of a stopping proxy got a TLS decryption error](object-storage/tls-alert-follows-failed-write.md)
- fixed: [One file that the store refused to delete stopped all collection](object-storage/undeletable-file-stops-all-collection.md)
- **partly fixed**: [A process never used its other endpoints once its only verified one had died](object-storage/unverified-endpoints-never-used.md)
- fixed: [An upload under one refused prefix slowed every commit of its node](object-storage/upload-under-refused-prefix-slows-log.md)
- fixed: [A versioned bucket kept every version of the cluster state](object-storage/versioned-bucket-accumulates-cluster-state.md)
- **partly fixed**: [Commits slowed without bound on a versioned MinIO bucket](object-storage/versioned-bucket-slows-commits-without-bound.md)

## operations

- fixed: [Admin requests delayed the SQL of their proxy](operations/admin-connections-delay-sql.md)
- fixed: [An adoption created a cluster among another cluster's objects](operations/adopt-accepts-prefix-inside-other-cluster.md)
- **partly fixed**: [An adoption stopped a running cluster that had other credentials](operations/adopt-misses-cluster-with-other-credentials.md)
- fixed: [`--adopt` with the directory from before an upgrade took over a running cluster](operations/adopt-with-previous-generation-stops-running-cluster.md)
- fixed: [`spate bench onsale` dropped an application's tables](operations/bench-onsale-drops-application-tables.md)
- **partly fixed**: [The commit counters fell after a takeover](operations/commit-counters-fall-after-takeover.md)
- fixed: [A compute node that got SIGTERM while it started exited with an error](operations/compute-node-fails-on-sigterm-during-start.md)
- fixed: [A process with its own endpoint list accepted a copy while the store was unreachable](operations/copy-made-during-outage-replaces-store.md)
- fixed: [A copy's proxy deletes the original's rows](operations/copy-reaches-original-cluster.md)
- fixed: [The steps for copying a cluster failed on the same built-in store](operations/copy-steps-omit-store-key.md)
- fixed: [The demo's cluster did not grow on 2 or 16 cores](operations/demo-does-not-grow.md)
- fixed: [`spate dev` never became ready with some passwords](operations/dev-cannot-log-in-with-normalized-password.md)
- fixed: [`spate dev` on a deployed machine destroyed commits](operations/dev-on-deployed-directory-loses-commits.md)
- fixed: [One failed `spate dev --store` destroyed the recorded location](operations/dev-overwrites-store-location.md)
- fixed: [`spate dev` never became ready with `PGSERVICE` set](operations/dev-readiness-uses-libpq-variables.md)
- fixed: [spate dev could give its --port to a storage node](operations/dev-reserves-its-own-port.md)
- fixed: [A wrongly quoted password appeared in the slow log](operations/double-quoted-password-not-redacted.md)
- fixed: [`spate health` never said that storage was full](operations/health-does-not-name-full-store.md)
- fixed: [`spate health` failed during a takeover](operations/health-fails-during-takeover.md)
- fixed: [`spate health` said `ok` while nodes were short of CPU time](operations/health-is-ok-while-nodes-are-starved.md)
- **partly fixed**: [`spate health` said `ok` while preempted statements waited for 1 s](operations/health-is-ok-while-overload-preempts-requests.md)
- fixed: [`spate init` accepted endpoints of two stores](operations/init-accepts-one-endpoint-of-copy.md)
- fixed: [`spate init` redirected a running cluster](operations/init-redirects-running-cluster.md)
- fixed: [`spate init` redirected a running cluster to other servers](operations/init-with-other-endpoint-redirects-cluster.md)
- fixed: [A node's own endpoints could mix a store and its copy](operations/node-endpoints-mix-store-and-copy.md)
- fixed: [One long statement on an idle node made `spate health` report an overload](operations/one-report-on-idle-node-degrades-health.md)
- fixed: [A partition that moves after DROP TABLE keeps its old size](operations/partition-size-stale-after-drop-and-move.md)
- fixed: [`spate partitions list` printed the control characters of a table's name](operations/partitions-list-prints-control-characters.md)
- fixed: [The wait for a paused node was charged to its successors](operations/paused-node-time-charged-to-successors.md)
- fixed: [A pinned node count outlived a lower maximum](operations/pin-exceeds-lowered-maximum.md)
- fixed: [The proxy reran a statement on four nodes that it ended in turn](operations/rerun-ends-every-node.md)
- fixed: [A restarted node exited with `address already in use`, because a controller held its port](operations/restart-meets-port-of-exit-confirmation.md)
- fixed: [A period beyond the year 9999 disabled `spate status`](operations/scale-period-after-year-9999-breaks-status.md)
- fixed: [Nodes converted one local time differently](operations/time-zone-rules-differ-between-nodes.md)

## privileges

- fixed: [ALTER COLUMN TYPE needed USAGE on the schemas in stored text](privileges/alter-type-needs-usage-on-stored-names.md)
- fixed: [A cascade's trigger could not drop the caller's temporary table](privileges/cascade-trigger-refuses-drop-of-own-scratch-table.md)
- fixed: [A role became a superuser through a routine that ran as a table's owner](privileges/cascaded-delete-runs-callers-function-as-owner.md)
- fixed: [has_column_privilege failed queries over pg_attribute](privileges/column-privilege-fails-on-dropped-column.md)
- fixed: [has_column_privilege ignored its column](privileges/column-privilege-ignores-column.md)
- fixed: [%TYPE in a created routine ran the caller's domain check as the owner](privileges/created-routine-takes-callers-domain-by-percent-type.md)
- fixed: [CREATE TRIGGER in code that runs as the owner took the caller's function](privileges/created-trigger-resolves-callers-function.md)
- fixed: [A cursor's functions kept the role of its DECLARE](privileges/cursor-functions-keep-role-of-declare.md)
- fixed: [Any role could drop another session's temporary tables](privileges/drop-other-sessions-temp-tables.md)
- fixed: [An empty password in secrets.json opened the superuser](privileges/empty-password-in-secrets-opens-superuser.md)
- fixed: [CREATE EXTENSION adopted another role's function](privileges/extension-adopts-other-roles-function.md)
- fixed: [CREATE EXTENSION needed no privilege on the database](privileges/extension-needs-no-database-privilege.md)
- fixed: [The former owner of a database kept its schema public](privileges/former-database-owner-keeps-public-schema.md)
- fixed: [A table's owner created indexes and sequences without CREATE on the schema](privileges/index-and-serial-ignore-schema-create-privilege.md)
- fixed: [information_schema listed the constraints of inaccessible tables](privileges/information-schema-lists-constraints-without-privilege.md)
- fixed: [LOCK TABLE accepted any privilege](privileges/lock-table-accepts-any-privilege.md)
- fixed: [Lock waits and errors showed keys that row security hides](privileges/lock-waits-show-keys-under-row-security.md)
- fixed: [A table owner's functions ran as whoever maintained the table](privileges/owner-code-runs-as-current-role.md)
- fixed: [One session's temporary type was used in every session's calls](privileges/plpgsql-types-shared-between-roles.md)
- fixed: [Three statements checked other privileges than PostgreSQL](privileges/privilege-checks-differ-in-three-statements.md)
- fixed: [A qualified temporary table ran the caller's trigger as the owner](privileges/qualified-temporary-table-runs-callers-trigger.md)
- fixed: [RESET ALL ended SET LOCAL ROLE](privileges/reset-all-drops-local-role.md)
- fixed: [SET SESSION AUTHORIZATION kept the role of SET ROLE](privileges/reset-session-authorization-keeps-role.md)
- fixed: [REVOKE of an administrator's own membership gave 2BP01](privileges/revoke-of-own-grant-needs-cascade.md)
- fixed: [Revoking ADMIN left the memberships that it had granted](privileges/revoked-admin-option-keeps-granted-memberships.md)
- fixed: [Renaming a role broke the sessions that had set it](privileges/role-rename-breaks-set-role.md)
- fixed: [An ordinary role passed three checks that PostgreSQL makes](privileges/role-without-privilege-passes-three-checks.md)
- fixed: [row_security_active was always false](privileges/row-security-active.md)
- fixed: [Defaults and triggers needed no USAGE on a schema](privileges/schema-usage-skipped-by-defaults-and-triggers.md)
- fixed: [A SELECT runs the reader's function as the table's owner](privileges/select-runs-reader-function-as-table-owner.md)
- fixed: [A transaction that used a sequence through a membership committed after its revocation](privileges/sequence-privilege-outlives-revoked-membership.md)
- fixed: [set_config('role', NULL, ...) failed with the start-up parameter role](privileges/set-config-null-role-fails-with-startup-role.md)
- fixed: [An open transaction kept SET ROLE after a revocation](privileges/set-role-outlives-revoke-in-transaction.md)
- fixed: [An open transaction split a table, or ran a domain's routine, after losing that privilege](privileges/split-and-domain-check-outlive-revocation.md)
- fixed: [A caller's temporary table replaced a table in a standard body](privileges/sql-body-reads-callers-temp-table.md)
- fixed: [Suspicions about privileges, schemas and upgrades](privileges/suspicions-about-privileges-schemas-and-upgrades.md)
- fixed: [The cleanup of a temporary schema ran a role's code as the superuser](privileges/temp-schema-cleanup-runs-as-superuser.md)
- fixed: [Any role could create objects in another session's temporary schema](privileges/temp-schema-open-to-all-roles.md)
- fixed: [A trigger condition used the caller's temporary type](privileges/trigger-condition-uses-callers-temp-type.md)
- fixed: [TRUNCATE CASCADE refused the owner's child table in a private schema](privileges/truncate-cascade-refuses-owners-private-child.md)
- fixed: [TRUNCATE CASCADE ran the caller's trigger as the owner under a SET clause](privileges/truncate-cascade-with-set-path-runs-callers-trigger.md)

## queries

- fixed: [sum(x::bigint) became sum(x)](queries/aggregate-reused-across-widening-cast.md)
- fixed: [Equal calls shared their volatile operands](queries/aggregates-share-volatile-order-and-filter.md)
- fixed: [(x).a[1] and (x::t).a ignored column aliases](queries/aliased-row-field-subscript.md)
- fixed: [An expression with a subquery left ROW_COUNT unchanged](queries/assignment-from-subquery-keeps-row-count.md)
- fixed: [x BETWEEN $1 AND (SELECT $1) gave 42883](queries/between-bound-ignores-inferred-parameter.md)
- fixed: [A call on the nullable side of an outer join ran for unmatched rows](queries/call-on-nullable-side-ignores-on-clause.md)
- fixed: [CASE, IN and BETWEEN compared composite values field by field](queries/case-of-row-does-not-match-null-field.md)
- fixed: [table.column%TYPE meant a field of a variable](queries/column-type-reference-prefers-record-variable.md)
- fixed: [COPY with HEADER MATCH accepted an empty file](queries/copy-header-match-accepts-empty-file.md)
- fixed: [A STABLE function saw the rows of its own COPY](queries/copy-stable-function-sees-own-rows.md)
- fixed: [CREATE TABLE AS saw no variable or parameter](queries/create-table-as-ignores-routine-variables.md)
- fixed: [A FOR loop over a cursor ran ahead of its body](queries/cursor-loop-runs-side-effects-of-unfetched-rows.md)
- fixed: [FOR ... IN EXECUTE and OPEN ... FOR EXECUTE ran every statement of their text](queries/cursor-over-execute-runs-stacked-statements.md)
- fixed: [An ordered aggregate evaluated a volatile argument twice](queries/distinct-aggregate-evaluates-volatile-argument-twice.md)
- fixed: [A volatile output was not called beside an empty set](queries/empty-set-skips-volatile-output.md)
- fixed: [(x).* and (x).name ignored column aliases](queries/expanded-row-ignores-column-aliases.md)
- fixed: [The position of pg_catalog in search_path was ignored](queries/explicit-pg-catalog-position-ignored.md)
- fixed: [A function in FROM ran although WHERE was false](queries/false-guard-runs-from-function.md)
- fixed: [A condition without columns did not run before the scan](queries/false-guard-runs-scalar-subquery.md)
- fixed: [The row of a function ignored column aliases](queries/function-row-ignores-column-aliases.md)
- fixed: [A routine's search_path ignored $user](queries/function-search-path-ignores-dollar-user.md)
- fixed: [Functions over one window saw different orders](queries/functions-of-one-window-see-different-orders.md)
- fixed: [GROUP BY 1 returned extra rows](queries/group-by-position-with-shared-literals.md)
- fixed: [A grouped column was rejected in the form (row).column](queries/grouped-field-of-whole-row-rejected.md)
- fixed: [PL/pgSQL handlers caught other errors of RETURN than in PostgreSQL](queries/handler-catches-wrong-return-errors.md)
- fixed: [An IN list kept the first value of current_setting](queries/in-list-keeps-first-value-of-setting.md)
- fixed: [Two references to a WITH query saw different rows](queries/inlined-cte-yields-different-rows.md)
- fixed: [INSERT ... SELECT evaluated its list in the order of the table](queries/insert-select-evaluates-in-column-order.md)
- fixed: [JOIN USING returned the converted side, with its modifier](queries/join-using-returns-value-of-other-side.md)
- fixed: [Some keywords could not be names](queries/keyword-as-name.md)
- fixed: [A lazy optional group that matches no characters captured NULL](queries/lazy-empty-group-captures-null.md)
- fixed: [LIMIT inside parentheses with OFFSET outside was a syntax error](queries/limit-and-offset-across-parentheses-rejected.md)
- fixed: [The planner panicked on keys with a long common prefix](queries/long-key-prefix-panics-planner.md)
- fixed: [A loop skipped rows once its body changed a setting of its condition](queries/loop-reevaluates-one-time-filter.md)
- fixed: [A subquery on merge_action() was evaluated once](queries/merge-action-in-subquery-is-cached.md)
- fixed: [MERGE gave 21000 for a row that a trigger had kept unchanged](queries/merge-counts-suppressed-update-as-change.md)
- fixed: [MERGE ... DELETE left an index entry](queries/merge-delete-leaves-index-entry.md)
- fixed: [A BEGIN ATOMIC body with SET (a, b) = (...) gave 0A000](queries/multiple-assignment-in-body-refused.md)
- fixed: [ntile was NULL for a partition whose first argument was NULL](queries/ntile-is-null-for-whole-partition.md)
- fixed: [OPEN deferred the error of a variable to FETCH](queries/open-cursor-error-escapes-handler.md)
- fixed: [An outer condition ran on rows that HAVING excludes](queries/outer-condition-runs-before-having.md)
- fixed: [The missing row of a subquery, cast to a composite type, was NULL](queries/outer-join-row-cast-to-composite-is-null.md)
- fixed: [A subquery took xmax from the outer row](queries/outer-system-column.md)
- fixed: [A function of a later schema beat a variadic one of an earlier schema](queries/overload-in-later-schema-wins.md)
- fixed: [A plan variant of a routine used the runtime of another session](queries/plan-variant-uses-runtime-of-other-session.md)
- fixed: [GROUP BY the primary key of a subquery or view admitted its other columns](queries/primary-key-groups-columns-of-subquery.md)
- fixed: [public.excluded.hits was ambiguous in an upsert](queries/qualified-table-named-excluded-is-ambiguous.md)
- fixed: [A correlated ORDER BY random() LIMIT returned a row twice, or never ended](queries/random-order-limit-repeats-rows.md)
- fixed: [Differences from PostgreSQL in SQL that are kept](queries/remaining-sql-differences.md)
- **partly fixed**: [A rename in the body of a loop gave 55006](queries/rename-under-loop-gives-55006.md)
- fixed: [A repeated subquery was no key](queries/repeated-subquery-key-rejected.md)
- fixed: [`OPEN` and loops over queries read ahead of their routine](queries/routine-cursors-read-ahead.md)
- fixed: [A BEFORE trigger received a row that the statement's routines had already changed](queries/routine-rewrite-skips-27000.md)
- fixed: [SET search_path FROM CURRENT dropped pg_temp](queries/search-path-from-current-drops-pg-temp.md)
- fixed: [Small differences that testers saw once](queries/small-differences-of-testers.md)
- fixed: [A DELETE with a STABLE wrapper left an index entry](queries/stable-wrapper-delete-leaves-index-entry.md)
- fixed: [An UPDATE overwrote the writes behind a STABLE function](queries/stable-wrapper-loses-nested-writes.md)
- fixed: [An upsert or a locking clause used a row that its own routine had changed](queries/statement-reaches-row-of-own-routine.md)
- fixed: [A query saw the system-table rows that its own loop or routines created](queries/system-table-shows-later-objects.md)
- fixed: [An ungrouped column of a view was accepted](queries/ungrouped-column-of-merged-view-accepted.md)
- **partly fixed**: [GROUP BY accepted columns and whole rows that it did not name](queries/ungrouped-column-of-subquery-is-accepted.md)
- fixed: [An unnamed double precision argument was a syntax error](queries/unnamed-double-precision-argument-rejected.md)
- fixed: [Unread data-modifying WITH queries run in another order](queries/unreferenced-modifying-ctes-run-in-other-order.md)
- fixed: [Unsupported forms reported a missing table or type](queries/unsupported-forms-report-undefined-object.md)
- fixed: [An unread subquery never ran its volatile function](queries/unused-subquery-skips-function-writes.md)
- fixed: [UPDATE ... FROM evaluated its assignments once per target row](queries/update-from-evaluates-assignment-once.md)
- fixed: [An update of another column recomputed a generated value](queries/update-recomputes-unaffected-generated-column.md)
- fixed: [UPDATE and DELETE saw the writes of their own routines](queries/update-sees-write-of-own-routine.md)
- fixed: [An upsert evaluated each check three times](queries/upsert-evaluates-checks-three-times.md)
- fixed: [An upsert overwrote a row of its own statement](queries/upsert-overwrites-sibling-insert.md)
- fixed: [An upsert with a parameter in its conflict target found no index](queries/upsert-predicate-with-parameter-finds-no-index.md)
- fixed: [A column beat a variable under use_variable](queries/use-variable-loses-to-column.md)
- fixed: [A routine silently replaced an unimplemented function of PostgreSQL](queries/user-function-replaces-unimplemented-builtin.md)
- fixed: [VALUES ... ORDER BY random() was not shuffled](queries/values-list-ignores-order-by-random.md)
- fixed: [A volatile condition ran for each joined row](queries/volatile-condition-runs-per-joined-row.md)
- fixed: [A volatile WITH query ignored the outer LIMIT](queries/volatile-cte-ignores-outer-limit.md)
- fixed: [A volatile FROM item ran again for each outer row](queries/volatile-from-item-rerun-per-outer-row.md)
- fixed: [A volatile LATERAL subquery over a shared WITH query ran once](queries/volatile-lateral-over-shared-with-query-runs-once.md)
- fixed: [A volatile operand of IN ran once for a list of columns](queries/volatile-operand-of-in-list-runs-once.md)
- fixed: [A volatile output column ran for other rows than in PostgreSQL](queries/volatile-output-runs-for-other-rows.md)
- fixed: [A volatile subquery ran only for the first row of an inlined WITH query](queries/volatile-subquery-over-with-query-runs-once.md)
- **open**: [WHEN OTHERS hid a construct that Spate lacks](queries/when-others-hides-unimplemented-construct.md)
- fixed: [WHEN OTHERS did not catch invalid times, zones and regular expressions](queries/when-others-misses-invalid-input.md)
- fixed: [A window aggregate evaluated the rows that FILTER excludes](queries/window-filter-evaluates-excluded-rows.md)

## resource-limits

- **partly fixed**: [ADD COLUMN with a default took rows beyond the size limit](resource-limits/add-column-exceeds-row-size-limit.md)
- fixed: [Adjacent parameters took quadratic time](resource-limits/adjacent-parameters-take-quadratic-time.md)
- fixed: [The read-ahead of the archive counted slots, not bytes](resource-limits/archive-read-ahead-counts-slots.md)
- fixed: [Appending to an array ignored the limit on values](resource-limits/array-append-ignores-value-limit.md)
- fixed: [An array's bytes were not limited](resource-limits/array-bytes-escape-value-limit.md)
- fixed: [One long call of a built-in function ignored statement_timeout](resource-limits/builtin-call-ignores-timeout.md)
- fixed: [The catalog exceeded a node's memory](resource-limits/catalog-exceeds-memory-limit.md)
- fixed: [A chain of WITH queries exceeded the limit of relations](resource-limits/chained-ctes-exceed-relation-limit.md)
- fixed: [`AFTER` triggers kept 16 MiB of child keys for each foreign key](resource-limits/child-caches-exceed-node-memory.md)
- fixed: [`CREATE INDEX CONCURRENTLY` exhausted one node after another](resource-limits/concurrent-index-batch-kills-nodes.md)
- fixed: [Concurrent long statements took three times a node's memory](resource-limits/concurrent-long-statements-exceed-memory.md)
- fixed: [A proxy refused consecutive large scripts with 53200](resource-limits/consecutive-scripts-get-53200.md)
- fixed: [COPY with a routine exceeded the memory of its transaction](resource-limits/copy-with-function-default-exceeds-memory.md)
- fixed: [Counter updates that assigned different columns took a node to twice its memory limit](resource-limits/counter-sums-exceed-node-memory.md)
- fixed: [A counter update committed a row above the size limit](resource-limits/counter-update-exceeds-row-size-limit.md)
- fixed: [A transaction of many counter updates ended its node](resource-limits/counter-updates-exceed-log-object-limit.md)
- **partly fixed**: [Cursors and sorts together exceeded the memory limit of a node](resource-limits/cursor-pool-exceeds-node-memory-limit.md)
- fixed: [A large DELETE from a referenced table took seven times the node's memory](resource-limits/delete-of-referenced-rows-exceeds-memory.md)
- fixed: [count(DISTINCT x) kept every input row](resource-limits/distinct-aggregate-keeps-every-row.md)
- fixed: [Listing a chain of domains took quadratic time](resource-limits/domain-chain-takes-quadratic-time.md)
- fixed: [A literal with 2,000 apostrophes gave 54001](resource-limits/doubled-quotes-count-as-nesting.md)
- fixed: [Every dropped index stayed in the catalog and in memory](resource-limits/dropped-index-entries-grow-without-bound.md)
- fixed: [Ruled out: earlier reports of crashes and memory](resource-limits/earlier-reports-of-crashes-and-memory.md)
- fixed: [statement_timeout never ended a fetch that produced rows](resource-limits/fetch-ignores-statement-timeout.md)
- fixed: [A long INSERT without nesting exceeded the limit on backtracking](resource-limits/flat-statement-exceeds-backtracking-limit.md)
- fixed: [A full proxy refused ROLLBACK, CLOSE and FETCH](resource-limits/full-proxy-refuses-rollback-and-close.md)
- fixed: [The GIN entries of one row exhausted a node](resource-limits/gin-entries-of-one-row-exceed-node-memory.md)
- fixed: [A GIN search for 40,000 elements ended compute nodes](resource-limits/gin-search-stalls-node.md)
- fixed: [The names of partition groups were never removed](resource-limits/group-names-grow-without-bound.md)
- fixed: [What idle connections retained had no bound in sum](resource-limits/idle-connections-exceed-proxy-memory.md)
- fixed: [An idle transaction lost its snapshot below the memory limit](resource-limits/idle-snapshot-lost-below-memory-limit.md)
- fixed: [Two retried imports that fit into a node's memory got 54000](resource-limits/imports-that-fit-get-54000.md)
- fixed: [Large parameters and statements had no memory bound in sum](resource-limits/large-messages-exceed-memory.md)
- fixed: [Statements with large parameters got 53200 instead of waiting](resource-limits/large-parameters-get-53200-instead-of-waiting.md)
- fixed: [A large row closed the link to its node](resource-limits/large-row-closes-node-link.md)
- fixed: [A transaction with over 512 MiB of definitions could never commit](resource-limits/large-schema-change-fits-in-no-message.md)
- fixed: [A large statement whose BEFORE trigger wrote its own table got 54000](resource-limits/large-soft-delete-exceeds-memory.md)
- fixed: [One large `UPDATE` exceeds the transaction limit if rows keep their values](resource-limits/large-update-of-unchanged-rows-exceeds-limit.md)
- fixed: [The channels of `LISTEN` exhausted a proxy](resource-limits/listened-channels-exceed-proxy-memory.md)
- fixed: [A small local write kept its whole chunk in memory](resource-limits/local-write-retains-slab-chunk.md)
- fixed: [A lock holder queued for plan memory behind the waiters for its lock](resource-limits/lock-holder-waits-for-plan-memory.md)
- fixed: [Large statements on one row waited for each other's memory](resource-limits/lock-holder-waits-for-statement-memory.md)
- **partly fixed**: [Statements that waited for a row lock blocked every other large message](resource-limits/lock-waiters-block-unrelated-large-messages.md)
- fixed: [Locks on absent keys spill without bound](resource-limits/locks-on-absent-keys-spill-without-bound.md)
- fixed: [One slow parse blocks every long query string of a proxy](resource-limits/long-parse-blocks-other-sessions-at-proxy.md)
- fixed: [A batch of one long statement closed the link to a node](resource-limits/long-statement-batch-closes-node-link.md)
- **partly fixed**: [Very long statement texts exceeded the memory of a proxy](resource-limits/long-texts-exceed-proxy-memory.md)
- fixed: [Rows that a correct plan must hold exceeded the memory of a statement](resource-limits/materialized-rows-exceed-statement-memory.md)
- **open**: [At the memory limit, all retried imports but one are refused](resource-limits/memory-limit-refuses-all-imports-but-one.md)
- fixed: [The values of min and max did not count as statement memory](resource-limits/min-max-state-not-counted.md)
- fixed: [A loop that nested a record ended every node](resource-limits/nested-record-overflows-node-stack.md)
- fixed: [A scan of an index on a routine with an unqualified call gave 54000](resource-limits/nested-routine-index-exceeds-statement-memory.md)
- fixed: [A statement with nested row types never finished planning](resource-limits/nested-row-type-hangs-planner.md)
- fixed: [NOTIFY got 54000 without a backlog](resource-limits/notify-refused-with-empty-queue.md)
- fixed: [Open transactions had no memory limit in sum](resource-limits/open-transactions-exceed-memory.md)
- fixed: [Three ordinary statements exceeded the limits of a 256 MiB node](resource-limits/ordinary-work-exceeds-new-memory-limits.md)
- fixed: [Padded literals exceeded the memory of a node](resource-limits/padded-literals-exceed-node-memory.md)
- **partly fixed**: [Cancellation and statement_timeout did not end a long parse](resource-limits/parse-ignores-cancellation.md)
- fixed: [A 430-byte statement occupied a core for hours](resource-limits/parser-backtracking-ignores-timeout.md)
- fixed: [Cached regular expressions filled a node's memory](resource-limits/pattern-cache-exceeds-memory-limit.md)
- fixed: [The notifications of open transactions exhausted a node](resource-limits/pending-notifications-exceed-node-memory.md)
- fixed: [Rows and variables of PL/pgSQL had no total bound](resource-limits/plpgsql-held-rows-exceed-node-memory.md)
- fixed: [The proxy buffered a query string's whole output](resource-limits/proxy-buffers-whole-query-string-output.md)
- fixed: [A small proxy refused a cursor before it wrote any row to its file](resource-limits/proxy-refuses-cursor-before-it-spills.md)
- fixed: [quote_literal built values of any size](resource-limits/quote-functions-ignore-value-limit.md)
- fixed: [A domain whose CHECK cast to itself ended every node](resource-limits/recursive-domain-check-overflows-node-stack.md)
- fixed: [A recursive function with nested subqueries ended every node](resource-limits/recursive-function-overflows-node-stack.md)
- fixed: [A write kept its whole request in memory](resource-limits/remote-writes-pin-request-payloads.md)
- fixed: [A transaction kept every version of a table that it changed](resource-limits/repeated-table-changes-exceed-node-memory.md)
- fixed: [The limit on a result row applied only after the whole row was in memory](resource-limits/result-row-limit-checked-after-encoding.md)
- **partly fixed**: [Retried imports took a node above its memory limit again](resource-limits/retried-imports-exceed-memory-limit-again.md)
- fixed: [Retried imports with a foreign key exceed the memory of a node](resource-limits/retried-imports-exceed-node-memory.md)
- **partly fixed**: [A transaction that deletes wide rows and inserts them again exceeds its memory](resource-limits/rewrite-of-own-rows-exceeds-memory.md)
- fixed: [A scan of an index on a routine with an exception handler gave 54000](resource-limits/safe-cast-index-exceeds-statement-memory.md)
- fixed: [Semicolons in literals exhaust a proxy's message memory](resource-limits/semicolons-in-literals-exhaust-proxy-message-memory.md)
- fixed: [similarity ignored statement_timeout](resource-limits/similarity-ignores-timeout.md)
- **open**: [Lock waiters block large messages sooner on a small proxy](resource-limits/small-proxy-lock-waiters-refuse-other-statements.md)
- fixed: [A sort that had begun ignored statement_timeout](resource-limits/sort-ignores-cancellation.md)
- fixed: [ORDER BY on a short column kept the whole table in memory](resource-limits/sort-retains-blocks-of-wide-rows.md)
- fixed: [`spate_split` exhausted every process](resource-limits/split-boundaries-exceed-node-memory.md)
- fixed: [Stalled clients blocked all large requests, and unexecuted parameters had no total bound](resource-limits/stalled-messages-block-large-requests.md)
- fixed: [A few clients that stopped reading made a node refuse every request](resource-limits/stalled-readers-block-whole-node.md)
- fixed: [The plans of a link kept old catalog versions in memory](resource-limits/statement-table-retains-old-catalogs.md)
- fixed: [A flush copied a wide row for each counter update](resource-limits/summary-copies-row-per-delta.md)
- **partly fixed**: [A volatile query with a fetch size kept its sort memory while its client was idle](resource-limits/suspended-portal-holds-statement-memory.md)
- fixed: [The temporary files of a node had no bound in sum](resource-limits/temporary-files-have-no-total-bound.md)
- fixed: [statement_timeout did not end a statement with few, slow rows](resource-limits/timeout-checked-every-256-rows.md)
- fixed: [ORDER BY ... LIMIT 1 over wide rows gave 54000](resource-limits/top-sort-of-wide-rows-gives-54000.md)
- fixed: [The commit of an unsorted load into many partitions ends the node](resource-limits/unsorted-load-references-exceed-memory.md)
- fixed: [On a busy node, a short wait postponed a request by many seconds](resource-limits/wait-counted-as-run-time.md)
- fixed: [Wide rows cannot be read through an index](resource-limits/wide-row-batch-exceeds-message-limit.md)
- fixed: [A scan of wide rows exceeds the memory limit of a small node](resource-limits/wide-row-scan-exceeds-memory-limit.md)

## schema-changes

- fixed: [ADD COLUMN aborted a query that had sent rows](schema-changes/add-column-aborts-streaming-reader.md)
- **partly fixed**: [ADD COLUMN and a reader of whole rows committed in no serial order](schema-changes/add-column-commits-serialization-cycle.md)
- fixed: [ADD COLUMN shifted the columns of an aliased join](schema-changes/add-column-shifts-aliased-join-view.md)
- fixed: [ADD COLUMN shifted the values of a stored MERGE](schema-changes/add-column-shifts-star-in-merge-insert.md)
- fixed: [ADD COLUMN made a view return the new column in place of another](schema-changes/added-column-leaks-through-view-over-row-function.md)
- fixed: [An additive schema change aborted a statement that was sent with COMMIT](schema-changes/additive-ddl-aborts-commit-with-statement.md)
- **partly fixed**: [Additive schema changes aborted a running COPY](schema-changes/additive-schema-change-aborts-copy.md)
- fixed: [ALTER TABLE validated its constraints before its SET EXPRESSION](schema-changes/alter-table-checks-rows-before-set-expression.md)
- fixed: [ALTER TABLE validated a half-converted table](schema-changes/alter-types-validates-between-commands.md)
- fixed: [ANALYZE failed on a lock of its own transaction](schema-changes/analyze-waits-for-own-transaction.md)
- fixed: [Reads of system tables were not validated](schema-changes/catalog-reads-not-validated.md)
- fixed: [The repeated read of a system table continued after its deadline](schema-changes/catalog-recheck-continues-after-deadline.md)
- fixed: [The repeated read of a system table panics when it yields](schema-changes/catalog-recheck-panics-at-yield.md)
- fixed: [Dropping and adding a column shifted the fields of stored rows](schema-changes/column-change-shifts-stored-row-constructor.md)
- **open**: [COMMENT and GRANT fail an update with a large result](schema-changes/comment-fails-update-with-large-result.md)
- fixed: [CREATE INDEX CONCURRENTLY aborted writers](schema-changes/concurrent-index-build-aborts-writers.md)
- fixed: [A concurrent index build skipped an open writer after a connection reset](schema-changes/concurrent-index-skips-writer-after-connection-reset.md)
- fixed: [USING INDEX renamed an index without its regclass literals](schema-changes/constraint-using-index-breaks-regclass-view.md)
- fixed: [Plain CREATE INDEX aborted open writers](schema-changes/create-index-aborts-open-writer.md)
- fixed: [Names in PL/pgSQL declarations and in reg* casts were not validated](schema-changes/declared-types-and-reg-casts-not-validated.md)
- fixed: [A default ignored a user-defined nextval](schema-changes/default-ignores-user-function-named-nextval.md)
- fixed: [Rails stored a column's default in place of nil](schema-changes/default-literal-spelling-drops-rails-null.md)
- fixed: [A valid query with a repeated literal conflicted with every schema change](schema-changes/discarded-compilation-conflicts-with-schema-changes.md)
- fixed: [ON CONFLICT DO NOTHING gave 23505 during a concurrent build of a unique index](schema-changes/do-nothing-fails-during-concurrent-unique-index.md)
- fixed: [ADD COLUMN aborted a COPY that reached the table through a cast to a domain](schema-changes/domain-cast-of-load-is-not-held.md)
- fixed: [A new domain constraint also validated NOT VALID checks](schema-changes/domain-change-validates-not-valid-check.md)
- fixed: [A domain's expressions had no dependencies](schema-changes/domain-expressions-have-no-dependencies.md)
- fixed: [DROP ... CASCADE of a parent failed while its child had a deferred check](schema-changes/drop-cascade-refused-for-pending-check.md)
- fixed: [A column that a view read could be dropped](schema-changes/drop-column-changes-view-meaning.md)
- fixed: [DROP COLUMN shifted the values after DEFAULT in a stored INSERT](schema-changes/drop-column-shifts-values-after-default-keyword.md)
- fixed: [Half of a table rewrite was committed, and its rows appeared in the next new table](schema-changes/drop-constraint-if-exists-leaks-rows-into-next-table.md)
- fixed: [DROP DATABASE ignored the sessions of a paused proxy](schema-changes/drop-database-ignores-paused-proxy.md)
- fixed: [Dropping an unused overload dropped the users of another](schema-changes/drop-function-cascades-through-other-overload.md)
- fixed: [A dependency on a dropped index broke renames](schema-changes/dropped-index-dependency-breaks-renames.md)
- fixed: [Renaming an empty enum label added a label](schema-changes/empty-enum-label-rename-adds-label.md)
- fixed: [Renaming an enum label left an index stale](schema-changes/enum-rename-leaves-text-index-stale.md)
- fixed: [Renaming an enum label skipped the literals of composite types](schema-changes/enum-rename-skips-composite-literal.md)
- fixed: [Renaming a function of ROWS FROM made a view read another column](schema-changes/function-rename-rebinds-rows-from-column.md)
- fixed: [A load did not hold a table that it reached through a generated column or an index](schema-changes/generated-column-of-load-is-not-held.md)
- fixed: [A hash index is reported as a B-tree](schema-changes/hash-index-reported-as-btree.md)
- fixed: [One type change made the catalog undecodable](schema-changes/identity-column-of-domain-type-corrupts-catalog.md)
- fixed: [An implicit regclass literal resolved in public](schema-changes/implicit-regclass-literal-not-bound.md)
- fixed: [The definition of an index omitted COLLATE](schema-changes/index-definition-omits-collation.md)
- fixed: [An invalid storage parameter was stored](schema-changes/invalid-autovacuum-option-accepted.md)
- fixed: [The alias list of a view's join prevented DROP COLUMN](schema-changes/join-alias-list-blocks-drop-column.md)
- **open**: [A writer conflicts with a row of a system table that its join rejects](schema-changes/join-of-system-tables-conflicts.md)
- fixed: [The whole row of a join gained a column](schema-changes/join-row-in-view-gains-added-column.md)
- fixed: [A later overload took over a call in a view](schema-changes/later-overload-takes-over-view-call.md)
- fixed: [A writer stored a list of columns that lacked a concurrently added one](schema-changes/list-of-columns-lacks-added-column.md)
- fixed: [A load delayed changes of a table with the same name in another schema](schema-changes/load-delays-index-of-same-name-in-other-schema.md)
- fixed: [A load did not hold a table that a nested trigger found through an inherited path](schema-changes/load-misses-table-of-inherited-search-path.md)
- fixed: [A write committed to a table that a new one had hidden](schema-changes/name-lookup-ignores-concurrently-created-table.md)
- fixed: [A definition with `(a IN (1, 7)) IN (true)` failed with 0A000](schema-changes/nested-in-cannot-be-stored.md)
- fixed: [A view lost the clauses of a subquery with the alias original_columns](schema-changes/projection-alias-drops-clauses.md)
- fixed: [A publication had no description, and attndims was always 1](schema-changes/publication-comment-and-array-dimensions-are-wrong-in-catalog.md)
- **partly fixed**: [A regclass default made a load hold a table that it never used](schema-changes/regclass-default-of-load-holds-unrelated-table.md)
- fixed: [A rename changed the meaning of a view](schema-changes/rename-changes-view-meaning.md)
- fixed: [After RENAME COLUMN, a routine deleted every row](schema-changes/rename-column-binds-parameter-deletes-all-rows.md)
- fixed: [RENAME COLUMN broke a view that selected the column as (s).title](schema-changes/rename-column-breaks-view-with-field-selection.md)
- fixed: [RENAME COLUMN rebound a field in another table's default](schema-changes/rename-column-rebinds-field-in-default.md)
- fixed: [A rename made a routine depend on columns that it never used](schema-changes/rename-makes-routine-depend-on-earlier-columns.md)
- fixed: [RENAME COLUMN was refused if a BEGIN ATOMIC routine wrote the column](schema-changes/rename-of-written-column-is-refused.md)
- fixed: [RENAME COLUMN gives 0A000 after ADD COLUMN, under a body with RETURNING *](schema-changes/rename-refused-after-add-column-with-returning-star.md)
- fixed: [A rename is refused while a deferred check is pending](schema-changes/rename-refused-for-pending-deferred-check.md)
- fixed: [A replaced function made a stored DELETE remove all rows](schema-changes/replaced-function-output-name-deletes-all-rows.md)
- fixed: [CREATE OR REPLACE VIEW accepted another type of the same name, or another collation](schema-changes/replaced-view-changes-column-type-or-collation.md)
- **open**: [A load holds a table that has the name of a variable of its routine](schema-changes/routine-parameter-name-makes-copy-hold-table.md)
- fixed: [A routine wrote an added column into another table](schema-changes/row-star-in-routine-writes-added-column.md)
- fixed: [A row variable had NULL in a column that was added later](schema-changes/row-variable-has-null-in-added-column.md)
- fixed: [A row variable kept its layout after ALTER TABLE](schema-changes/row-variable-keeps-layout-after-alter.md)
- fixed: [A new column or concurrent index aborted a COPY whose trigger upserts](schema-changes/schema-change-aborts-copy-with-upsert-trigger.md)
- fixed: [A body with SELECT * depended on a later column](schema-changes/setof-body-blocks-change-of-added-column.md)
- **open**: [A writer conflicts with a row of a system table that its filter rejects](schema-changes/stable-filter-of-system-table-conflicts.md)
- fixed: [A stored literal between a timestamptz and a date changed its value](schema-changes/stored-between-literal-is-pinned-for-one-type.md)
- fixed: [Stored text lost the qualifier public](schema-changes/stored-expression-loses-public-qualifier.md)
- fixed: [A subquery in a select list failed with 0A000](schema-changes/subquery-fails-deparse-round-trip.md)
- fixed: [A table rewrite adds duplicates to an index that had one in the upgrade](schema-changes/table-rewrite-ignores-rejects-new-duplicates.md)
- **partly fixed**: [The cleanup of a temporary schema held the catalog lock without bound](schema-changes/temp-schema-cleanup-blocks-all-ddl.md)
- fixed: [ADD COLUMN aborted a COPY that reached the table through a trigger's condition or a row type](schema-changes/trigger-condition-domain-of-load-is-not-held.md)
- fixed: [ALTER COLUMN TYPE changed the operators of a check](schema-changes/type-change-alters-meaning-of-check.md)
- fixed: [A type change drops the cast in a difference of a timestamp and a date](schema-changes/type-change-drops-cast-of-date-difference.md)
- fixed: [A virtual generated column kept the rounding of its old type](schema-changes/type-change-keeps-rounded-virtual-column.md)
- fixed: [A type change parsed a literal again](schema-changes/type-change-reinterprets-default-literal.md)
- fixed: [A type change gave the constants of an IN list the new type](schema-changes/type-change-retypes-in-list-of-check.md)
- fixed: [Any schema change aborted a writer that had read a system table](schema-changes/unrelated-schema-change-aborts-catalog-reader.md)
- fixed: [A view compared a table with itself](schema-changes/view-drops-schema-of-column-reference.md)
- fixed: [A load did not hold a table that it reached through a view's row type](schema-changes/view-row-type-of-load-is-not-held.md)
- fixed: [Widening a column was refused under a routine that only returns the table's rows](schema-changes/widening-result-table-column-is-refused.md)

## sequences

- fixed: [A sequence value preceded those of the earlier holder of a lock](sequences/buffered-write-follows-nextval.md)
- fixed: [After a retry, lastval returned a value of the aborted attempt](sequences/currval-keeps-value-of-retried-attempt.md)
- fixed: [currval and lastval returned a value of a rolled-back sequence](sequences/currval-reads-rolled-back-sequence.md)
- fixed: [A failed nextval rewound a small sequence](sequences/failed-nextval-rewinds-small-sequence.md)
- fixed: [The failure of the verifier left a gap in a small sequence](sequences/failure-of-other-node-leaves-gap-in-gapless-sequence.md)
- fixed: [A default and `RETURNING` of `MERGE` read the `currval` of the last source row](sequences/merge-default-and-returning-read-last-value-of-source.md)
- fixed: [MERGE was up to 18 times slower if its source called nextval](sequences/merge-with-nextval-source-is-slow.md)
- fixed: [A planned move left gaps in a small sequence](sequences/move-leaves-gaps-in-gapless-sequence.md)
- **partly fixed**: [A sale that called nextval first lost up to half of its throughput](sequences/nextval-first-halves-hot-row-throughput.md)
- fixed: [nextval repeated a value after a failover](sequences/nextval-repeats-value-after-owner-failure.md)
- fixed: [An open transaction used the counter from before setval](sequences/open-transaction-uses-counter-from-before-setval.md)
- fixed: [A retry stored a key from lastval of the failed attempt](sequences/retry-keeps-currval-of-failed-attempt.md)
- fixed: [A rolled-back ALTER SEQUENCE rewound the sequence](sequences/rolled-back-alter-sequence-rewinds-counter.md)
- fixed: [A setval that was rolled back still blocked nextval](sequences/rolled-back-setval-blocks-nextval.md)
- fixed: [A sequence repeated values after a transaction had lost the catalog lock](sequences/sequence-repeats-values-after-lost-catalog-lock.md)
- fixed: [A function's ledger rows got IDs from before their locks](sequences/sequence-surplus-outlasts-lock.md)
- **open**: [Uncontended inserts skip 40% of a serial key's values](sequences/serial-inserts-skip-values.md)
- **partly fixed**: [Server-side retries leave gaps in a gapless sequence](sequences/server-retry-leaves-gaps-in-gapless-sequence.md)
- **partly fixed**: [setval waits for an open setval in another database](sequences/setval-waits-for-other-database.md)
- fixed: [Values repeated after a forward setval](sequences/uncommitted-setval-repeats-values.md)

## sessions

- fixed: [The reset of an asyncpg pool failed](sessions/asyncpg-pool-reset-fails.md)
- fixed: [A bound composite with the field `now` gave 0A000](sessions/bound-composite-with-now-is-refused.md)
- fixed: [An enum parameter of a write is parsed at Execute](sessions/bound-enum-parameter-follows-renamed-label.md)
- fixed: [A bound portal followed a later search_path](sessions/bound-portal-follows-later-search-path.md)
- fixed: [A buffered cursor kept the time zone of DECLARE, and let its table be dropped](sessions/buffered-cursor-ignores-later-statements.md)
- fixed: [The expressions of a buffered cursor kept the settings of DECLARE](sessions/buffered-cursor-keeps-settings.md)
- fixed: [A cancelled or terminated session went on committing](sessions/cancel-lost-between-requests.md)
- fixed: [AND CHAIN and RESET ALL forgot REPEATABLE READ](sessions/chained-transaction-forgets-repeatable-read.md)
- fixed: [A closed cursor kept running, and failed COMMIT](sessions/closed-cursor-times-out-commit.md)
- fixed: [The request of a killed client with a large pipeline was not cancelled](sessions/closed-socket-with-unsent-pipeline-is-not-canceled.md)
- fixed: [A simple query reported success before its commit failed](sessions/command-complete-precedes-failed-commit.md)
- fixed: [COPY accepted an end marker without a newline](sessions/copy-accepts-unterminated-end-marker.md)
- fixed: [COPY TO reports an unknown outcome](sessions/copy-to-reports-unknown-outcome.md)
- fixed: [psycopg's close() hid the error of a failed DECLARE](sessions/cursor-close-hides-error-of-declare.md)
- fixed: [A counter update from a cursor bypassed a concurrently built index](sessions/cursor-escrow-skips-concurrent-index.md)
- fixed: [A cursor refused FETCH after a setting that could not affect its rows](sessions/cursor-refuses-fetch-that-setting-cannot-affect.md)
- fixed: [A cursor lost its rows after ROLLBACK TO a later savepoint](sessions/cursor-truncated-after-savepoint-rollback.md)
- fixed: [An application's parameter was undefined after SET LOCAL](sessions/custom-setting-vanishes-after-transaction.md)
- fixed: [After a conflict in a nested block, psycopg's outer block succeeded and stored nothing](sessions/deallocate-after-conflict-silently-loses-psycopg-commit.md)
- fixed: [DECLARE and LOCK TABLE succeeded without an effect](sessions/declare-accepts-writes-and-never-runs-them.md)
- fixed: [Describe reported no parameters for DECLARE](sessions/declare-cursor-describes-no-parameters.md)
- fixed: [JDBC failed when it had declared a parameter with a domain](sessions/declared-domain-parameter-is-described-as-base-type.md)
- fixed: [DISCARD ALL committed the statements of an open pipeline](sessions/discard-all-commits-unsynced-execute.md)
- fixed: [An error in a pipeline undid DISCARD ALL](sessions/discard-all-undone-by-pipeline-error.md)
- fixed: [The domain of a parameter was checked at Execute, or not at all](sessions/domain-parameter-fails-at-execute.md)
- fixed: [drizzle-kit failed on a database with a view](sessions/drizzle-push-fails-with-view.md)
- **open**: [Sessions with equal PIDs cannot be signaled](sessions/equal-pids-cannot-be-signaled.md)
- fixed: [The error of a query replaced its earlier rows](sessions/error-replaces-earlier-rows.md)
- fixed: [EXECUTE converted its arguments by explicit casts](sessions/execute-arguments-use-explicit-cast.md)
- fixed: [COMMIT succeeded after a node failure, without its notification](sessions/failover-drops-notification-of-committed-transaction.md)
- fixed: [CREATE INDEX CONCURRENTLY failed if Flush preceded Sync](sessions/flush-makes-standalone-statement-fail.md)
- fixed: [A cancellation of an idle session failed its next FETCH or COMMIT](sessions/idle-cancel-aborts-later-commit.md)
- fixed: [A slow statement ran twice, and so exceeded its timeout](sessions/internal-rerun-halves-statement-timeout.md)
- fixed: [An invalid parameter failed at a later Execute, or never](sessions/invalid-parameter-fails-at-execute.md)
- fixed: [JDBC's CallableStatement could not call a function with a result](sessions/jdbc-callable-function-not-found.md)
- fixed: [JDBC could not call a procedure with an OUT parameter](sessions/jdbc-procedure-output-not-found.md)
- fixed: [LISTEN waited 10 s for an unavailable partition](sessions/listen-waits-10-seconds-for-partition.md)
- fixed: [A listener received nothing after a failed COPY](sessions/listener-receives-nothing-after-failed-copy.md)
- fixed: [MOVE of a portal from Bind gave 0A000](sessions/move-of-protocol-portal-is-refused.md)
- fixed: [Notices beyond the limit were dropped silently](sessions/notices-dropped-silently.md)
- fixed: [A notification could precede that of an earlier lock holder](sessions/notification-precedes-buffered-lock.md)
- fixed: [now() was the time of the first statement](sessions/now-starts-at-first-statement.md)
- fixed: [A locking cursor ignored TRUNCATE and updates to the same values](sessions/open-cursor-ignores-own-ddl-and-update.md)
- fixed: [The remaining rows of a cursor counted toward the next statement's timeout](sessions/open-cursor-times-out-next-statement.md)
- fixed: [A statement prepared after set_config used the earlier time zone](sessions/pipelined-parse-keeps-earlier-time-zone.md)
- fixed: [An exhausted portal reported `SELECT 0`, and a failed fetch lost its notices](sessions/portal-loses-tag-and-notices.md)
- fixed: [A PREPARE before the first query of a transaction turned off the server's retry](sessions/prepare-in-block-disables-retry.md)
- fixed: [A prepared statement resolves its enum literal again after RENAME VALUE](sessions/prepared-enum-literal-follows-label.md)
- fixed: [A prepared statement lost the domain of a parameter after a type change](sessions/prepared-interval-parameter-loses-unit-after-alter.md)
- fixed: [Errors appeared at other positions than in PostgreSQL](sessions/protocol-differences.md)
- fixed: [A stopping proxy wrote its error into a row](sessions/proxy-shutdown-corrupts-streamed-row.md)
- fixed: [A stopping proxy gave 40003 to reads and lock requests](sessions/proxy-shutdown-reports-unknown-outcome.md)
- fixed: [A raised 40003 ended the transaction block](sessions/raised-40003-ends-transaction-block.md)
- fixed: [Open differences from PostgreSQL in sessions and cursors](sessions/remaining-session-differences.md)
- fixed: [A timeout on another node lost the whole transaction](sessions/remote-cancel-loses-savepoint.md)
- fixed: [A routine ignored its own `lock_timeout` and `transaction_read_only`](sessions/routine-ignores-own-lock-timeout-and-read-only.md)
- fixed: [A rerun by the server repeated slot and signal functions](sessions/server-retry-repeats-slot-and-signal-functions.md)
- **partly fixed**: [A command inside a query string turned off the server's retry](sessions/session-command-disables-server-retry.md)
- fixed: [A session command prevented the retry of its request](sessions/session-command-in-request-prevents-retry.md)
- fixed: [The abbreviations of the session's zone were ignored](sessions/session-zone-abbreviation-ignored.md)
- fixed: [A statement failed after 10,000 calls of `set_config`](sessions/set-config-in-trigger-fails-large-statement.md)
- fixed: [set_config('search_path') was ignored below a SET clause](sessions/set-config-search-path-ignored-in-routine.md)
- fixed: [SET TIME ZONE INTERVAL '-8' HOUR set an offset of 8 seconds](sessions/set-time-zone-interval-ignores-unit.md)
- fixed: [A `set_config` beyond the limit committed, and then gave 40003](sessions/settings-limit-gives-unknown-outcome.md)
- fixed: [After a signal in a STABLE function, a portal ignored statement_timeout and cancellations](sessions/signal-in-portal-disables-timeout.md)
- fixed: [A stable function in a cursor saw an empty table](sessions/stable-function-in-cursor-misses-rebuilt-rows.md)
- fixed: [A repeated parameter in options kept its first value](sessions/startup-options-first-value-wins.md)
- fixed: [statement_timestamp() differed from now() in the query string of BEGIN](sessions/statement-time-differs-within-query-string.md)
- fixed: [statement_timeout started again with each retry](sessions/statement-timeout-restarts-with-each-retry.md)
- fixed: [The proxy repeated a slot change that followed a suspended portal](sessions/suspended-portal-repeats-slot-change.md)
- fixed: [A syntax error in a failed transaction gave 25P02](sessions/syntax-error-in-failed-transaction.md)
- fixed: [UNLISTEN dropped an acknowledged notification](sessions/unlisten-drops-committed-notification.md)
- fixed: [A portal called volatile functions and locked rows beyond its row limit](sessions/volatile-portal-runs-past-row-limit.md)
- fixed: [A query string that wrote through SELECT was not retried](sessions/write-through-select-prevents-retry.md)

## testing

- fixed: [An adoption exited while the built-in store started](testing/adoption-exits-while-store-starts.md)
- fixed: [A backup test read a file that a compaction had replaced](testing/backup-test-truncated-a-replaced-file.md)
- **open**: [`scripts/run-on-machines` restarts a controller before the sockets of the killed one close](testing/controller-restart-precedes-close-of-sockets.md)
- fixed: [The load driver's test server did not answer a ping](testing/driver-test-server-ignores-ping.md)
- fixed: [A killed node of the simulator waited for a retransmission](testing/killed-simulated-node-awaits-retransmission.md)
- fixed: [The control for missing fsyncs could lose two replicas](testing/missing-fsync-test-loses-two-checkpoints.md)
- fixed: [One simulated run differed from its repetition on a loaded machine](testing/one-simulated-run-differed-under-load.md)
- fixed: [The test of planned moves failed when a range stayed in use](testing/planned-move-test-fails-on-busy-range.md)
- fixed: [A pooled workspace carried state from one simulated run to the next](testing/pooled-workspace-outlives-simulated-run.md)
- fixed: [x IS NULL IS TRUE was a syntax error](testing/postfix-test-chain-is-syntax-error.md)
- fixed: [The list-append test finds a cycle on PostgreSQL](testing/postgresql-history-test-fails-on-shared-server.md)
- fixed: [The check of progress counts attempts while a storage fault still acts](testing/progress-check-counts-attempts-during-delayed-writes.md)
- fixed: [A test of recovery counted a segment once for each request](testing/recovery-test-counts-repeated-segment-reads.md)
- fixed: [A scenario's move raced with an automatic split](testing/scenario-move-races-with-split.md)
- fixed: [A simulated run depended on the addresses of timer channels](testing/select-started-timers-in-address-order.md)
- fixed: [v IS JSON IS TRUE gave 42601 and not 0A000](testing/unsupported-test-chain-is-syntax-error.md)

## transactions

- fixed: [A grouped aggregate over a column beyond the 62nd allowed write skew](transactions/abandoned-reduction-misses-high-column-conflict.md)
- fixed: [A timeout during the rollback of an EXCEPTION block doomed the transaction](transactions/cancelled-exception-rollback-dooms-transaction.md)
- fixed: [A cancelled ordered operation stopped its compute node](transactions/cancelled-ordered-operation-stops-node.md)
- fixed: [A transaction that caught an error about a missing column committed after ADD COLUMN](transactions/caught-column-error-misses-add-column.md)
- fixed: [Lookups of whole keys in a colocated index missed rows](transactions/colocated-index-lookup-misses-rows.md)
- fixed: [Columns from the 63rd on conflict with each other](transactions/columns-beyond-62-conflict-with-each-other.md)
- fixed: [COPY TO conflicted on columns that it did not list](transactions/copy-to-conflicts-on-unlisted-columns.md)
- fixed: [After a fast clock was corrected, timeouts in timestamps never elapsed](transactions/corrected-fast-clock-stops-timeouts.md)
- fixed: [An increment disappeared at the next flush, after two overlapping assignments](transactions/counter-increment-lost-after-concurrent-assignments.md)
- fixed: [A counter update that assigned an array element erased the others](transactions/counter-update-erases-array-elements.md)
- fixed: [DO NOTHING saw a row above its snapshot](transactions/do-nothing-beside-spill-keeps-snapshot.md)
- fixed: [An escrow update changed a primary key](transactions/escrow-update-corrupts-primary-key.md)
- fixed: [A counter update discarded its subquery's error](transactions/escrow-update-discards-subquery-error.md)
- fixed: [An escrow update ignored a narrowing cast](transactions/escrow-update-ignores-explicit-cast.md)
- fixed: [A routine looped forever on reads of two different states](transactions/inconsistent-read-loops-forever.md)
- fixed: [A large `UPDATE` conflicts with readers of other columns](transactions/large-update-conflicts-on-unchanged-columns.md)
- fixed: [A move aborts a transaction whose last write made it large](transactions/last-write-does-not-mark-transaction-large.md)
- fixed: [Ruled out: a write overtakes a commit that was acknowledged without its outcome](transactions/late-outcome-with-skew-reorders-writes.md)
- **partly fixed**: [READ ONLY after a first query fixed no snapshot](transactions/late-set-transaction-read-only-gets-conflict.md)
- fixed: [MERGE skipped updates and deleted wrong rows once its join exceeded a batch](transactions/merge-overwrites-join-column.md)
- fixed: [A MERGE that only inserts conflicted on all columns](transactions/merge-that-only-inserts-conflicts-on-all-columns.md)
- fixed: [The last notification of concurrent counter updates did not carry the stored value](transactions/notifications-out-of-commit-order-with-counter-update.md)
- fixed: [A transaction's scans returned rows that it had deleted](transactions/own-deletes-reappear-in-scan.md)
- fixed: [Provisional reads showed half of a transfer](transactions/provisional-read-sees-half-a-transfer.md)
- fixed: [RAISE internal_error was taken for a panic](transactions/raised-internal-error-skips-confirmation.md)
- fixed: [After a READ ONLY savepoint, a lock did not advance the snapshot](transactions/read-only-savepoint-keeps-stale-snapshot.md)
- fixed: [A check at full scale failed, probably from the clients' clocks](transactions/reads-from-the-future.md)
- fixed: [A retry that rolls a large UPDATE back to a savepoint keeps getting 40001](transactions/retried-bulk-update-fails-100-times.md)
- fixed: [A reverse scan found no owner directly below a boundary](transactions/reverse-scan-misses-owner-below-boundary.md)
- fixed: [The file of deferred checks stayed open after a rollback](transactions/rollback-keeps-deferred-check-file.md)
- fixed: [After a move, a driver's transaction block succeeded and stored nothing](transactions/rollback-to-failure-silently-loses-orm-commit.md)
- fixed: [ROLLBACK TO kept the reservation of a counter update](transactions/rollback-to-keeps-escrow-reservation.md)
- fixed: [ROLLBACK TO ran the buffered write of a cancelled statement](transactions/rollback-to-runs-cancelled-buffered-write.md)
- fixed: [A rollback to a savepoint forgot earlier deferred checks](transactions/rollback-to-savepoint-forgets-pending-checks.md)
- fixed: [A rolled-back duplicate insert conflicted with updates of the existing row](transactions/rolled-back-duplicate-insert-conflicts-with-update.md)
- fixed: [After the rollback of a large statement, every commit fails](transactions/rolled-back-spill-fails-every-commit.md)
- fixed: [Some comparisons conflict with every row](transactions/scan-conflicts-with-rows-outside-its-comparison.md)
- fixed: [A scan over an undone counter update missed a conflict](transactions/scan-over-undone-delta-misses-update.md)
- fixed: [A signal was sent although an earlier statement had failed](transactions/speculation-runs-side-effects-after-failed-statement.md)
- fixed: [A retried statement committed without the earlier writes of its transaction](transactions/statement-retry-after-rollback-only-loses-writes.md)
- fixed: [A failed INSERT ... RETURNING was committed](transactions/streamed-statement-failure-commits.md)
- **open**: [The validation of a range with many uncached new rows gives 40001](transactions/validation-of-many-uncached-rows-fails.md)

## types

- fixed: [A quoted argument ignored the interval fields of its domain](types/argument-ignores-interval-fields-of-domain.md)
- **open**: [Appending a parameter to an array of a volatile domain checks it twice](types/array-append-checks-parameter-twice.md)
- fixed: [ARRAY[...] of a domain over an array built two dimensions](types/array-of-array-domain-becomes-two-dimensional.md)
- fixed: [A domain name could not be called as a cast](types/cast-call-to-domain-fails.md)
- fixed: [An untyped value that took a domain lacked its modifier](types/cast-to-domain-truncates-parameter.md)
- fixed: [An abbreviation whose offset has changed gave a time that was an hour off](types/changing-abbreviation-gives-other-time.md)
- fixed: [A cast from char to citext kept the padding](types/char-to-citext-keeps-padding.md)
- **open**: [The check of a parameter replaces that of an equal value](types/check-of-parameter-replaces-check-of-equal-value.md)
- fixed: [asyncpg refused every citext column](types/citext-has-builtin-oid.md)
- **open**: [citext ignores case outside the search path](types/citext-ignores-case-outside-search-path.md)
- **partly fixed**: [ON CONFLICT missed a partial index on citext outside the search path](types/citext-partial-index-is-no-arbiter-outside-search-path.md)
- fixed: [The second strpos($1, word) of a statement matched case](types/citext-reused-parameter-matches-case.md)
- fixed: [strpos and replace matched case if only a later argument was citext](types/citext-second-argument-matches-case.md)
- fixed: [COLLATE "default" was ignored on a column of a domain](types/collate-default-ignored-on-domain-column.md)
- **open**: [A composite parameter runs the volatile check of a field's domain twice](types/composite-parameter-domain-check-runs-twice.md)
- fixed: [CREATE TABLE AS stored a parameter that violates its domain](types/create-table-as-stores-invalid-domain-value.md)
- fixed: [A cast to a domain was not immutable](types/domain-cast-not-immutable.md)
- fixed: [A volatile domain check ran twice](types/domain-check-of-parameter-runs-twice.md)
- fixed: [A domain's check used the collation of the domain](types/domain-check-uses-declared-collation.md)
- fixed: [Domains were not checked in the fields of rows](types/domain-checks-skip-row-fields.md)
- fixed: [Other errors of a stricter domain still blocked a deletion](types/domain-index-still-blocks-delete.md)
- fixed: [A signature with a domain matched the function of its base type](types/domain-signature-matches-base-function.md)
- fixed: [A domain violation did not name its domain](types/domain-violation-lacks-type-name.md)
- fixed: [An assigned array element skipped a NOT VALID check](types/element-assignment-skips-unvalidated-domain-check.md)
- fixed: [An open transaction read a new enum label as empty](types/enum-behind-domain-reads-empty-label.md)
- fixed: [A comparison with a domain over an enum checked the other operand](types/enum-domain-comparison-fails.md)
- fixed: [Variables kept the labels that their enum had at the start of the call](types/enum-variable-keeps-labels-after-rename.md)
- fixed: [A cast to a domain in an argument of EXECUTE was checked after the other arguments](types/execute-cast-of-ordinary-domain-is-checked-late.md)
- fixed: [EXECUTE did not check an argument whose inferred type is a domain](types/execute-skips-domain-check.md)
- fixed: [A result lost its domain but kept the scale, or lost a domain that PostgreSQL keeps](types/expression-over-domain-keeps-its-scale.md)
- **partly fixed**: [citext outside the search path made every IMMUTABLE routine four times slower](types/immutable-routine-slow-with-hidden-citext.md)
- fixed: [A row that an index converts to a stricter domain could not be deleted](types/index-on-domain-blocks-delete.md)
- **partly fixed**: [Conversions of intervals and arrays to text counted as immutable](types/interval-text-index-returns-deleted-row.md)
- fixed: [is_nullable ignored the NOT NULL of a domain](types/is-nullable-ignores-domain.md)
- fixed: [lag and lead dropped the domain of an array's elements](types/lead-drops-domain-of-array.md)
- fixed: [A literal took the domain of another operand without its checks](types/literal-operand-skips-domain-check.md)
- fixed: [Nested rows with a NULL field were not equal](types/nested-row-equality-gives-null.md)
- fixed: [A NULL row from a set-returning SQL function became a row of NULLs](types/null-composite-in-set-has-fields.md)
- fixed: [NULLIF(timestamp, timestamptz) returned timestamptz](types/nullif-turns-timestamp-into-timestamptz.md)
- fixed: [Overload resolution ignored domains](types/overload-for-domain-is-resolved-by-base-type.md)
- **open**: [The check of a parameter replaces a later one that would fail](types/parameter-check-replaces-check-after-state-change.md)
- fixed: [Rare expressions gave other values than PostgreSQL](types/rare-inputs-give-other-values.md)
- **open**: [The argument of a routine loses its collation](types/routine-argument-loses-collation.md)
- fixed: [Routines ignored the precision of a domain](types/routine-ignores-domain-precision.md)
- fixed: [A routine rejected the NULL of an outer join under a NOT NULL domain](types/routine-rechecks-null-of-domain.md)
- **partly fixed**: [The second use of a parameter skipped a volatile domain check](types/second-use-of-parameter-skips-volatile-domain-check.md)
- **partly fixed**: [A use of a parameter as the base type removed its volatile domain check](types/second-use-removes-volatile-domain-of-parameter.md)
- fixed: [After DROP DOMAIN, a query through an index returned a deleted row](types/stale-domain-index-read-after-drop-domain.md)
- fixed: [The restart of a query with statistics repeated the volatile check of a parameter](types/statistics-restart-repeats-parameter-check.md)
- fixed: [An IN list chose its type by slots, not by column references](types/stored-in-list-of-columns.md)
- **partly fixed**: [A stored value failed the NOT VALID check of its own domain](types/stored-value-fails-unvalidated-domain-check.md)
- fixed: [A timestamp with a stray T was accepted](types/stray-time-separator-accepted.md)
- fixed: [A trigram index missed rows that ILIKE matches](types/trigram-unicode-version.md)
- fixed: [Assigning an unchanged value skipped a NOT VALID domain check](types/unchanged-value-skips-domain-check.md)
- fixed: [A routine could not write back a value that violates a NOT VALID domain check](types/unchanged-variable-fails-unvalidated-domain.md)
- fixed: [A unique index ignored its operator class](types/unique-index-ignores-operator-class.md)
- fixed: [A NOT VALID check let new values pass the valid checks of its domain](types/unvalidated-check-disables-valid-domain-checks.md)
- fixed: [ON CONFLICT missed an index with an operator class](types/upsert-misses-index-with-operator-class.md)
- fixed: [uuidv7 values of one statement did not increase](types/uuidv7-values-of-one-statement-decrease.md)
- fixed: [An index on AT TIME ZONE 'IST' made queries miss rows](types/zone-abbreviation-index-misses-rows.md)
- fixed: [A statement that set its time zone missed rows through an index](types/zone-set-within-statement-reads-index.md)

## upgrades

- fixed: [init --adopt accepted a running cluster of bd62fbc](upgrades/adopt-accepts-running-old-cluster.md)
- fixed: [check-schema listed nothing in the queries of routines](upgrades/check-schema-skips-routine-bodies.md)
- fixed: [`check-schema` accepts routines and checks that Spate refuses](upgrades/check-schema-skips-utility-statements.md)
- fixed: [Stored definitions that print the name of citext depended on the search path](upgrades/citext-name-depends-on-search-path.md)
- fixed: [`spate dev --adopt` cannot adopt a copy into a new directory](upgrades/dev-adopt-fails-in-new-directory.md)
- fixed: [spate dev never finished an upgrade that took over 2 minutes](upgrades/dev-start-timeout-aborts-upgrade.md)
- fixed: [The documented upgrade on Kubernetes never switched](upgrades/kubernetes-manifest-omits-generation-file.md)
- fixed: [A later schema change started the upgrade again](upgrades/later-ddl-restarts-finished-upgrade.md)
- fixed: [A snapshot after an upgrade hid the earlier ones from the previous release](upgrades/new-snapshot-hides-old-snapshots-from-previous-release.md)
- fixed: [A dump changed an earlier version's quoted interval argument](upgrades/old-interval-argument-changes-meaning.md)
- fixed: [After the upgrade, a view with a constant column as a frame offset gave 42P10](upgrades/old-view-with-column-as-frame-offset-fails.md)
- fixed: [A paused old proxy made the upgraded one exit](upgrades/paused-old-proxy-ends-new-one.md)
- fixed: [Replacing a routine by its own text made a generated column stale](upgrades/replaced-routine-changes-old-generated-column.md)
- fixed: [A rolling upgrade corrupts an index](upgrades/rolling-upgrade-from-format-2-corrupts-data.md)
- fixed: [An upgrade switched to a proxy that could not bind `--admin-listen`](upgrades/staged-proxy-with-unusable-admin-address-exits-after-switch.md)
- fixed: [Storage nodes started empty with the data directory of an upgrade](upgrades/storage-starts-empty-after-upgrade.md)
- fixed: [An update by the old controller delayed its replacement](upgrades/update-by-old-controller-delays-takeover.md)
- fixed: [spate upgrade accepted a build whose processes cannot hand over](upgrades/upgrade-accepts-build-without-handover.md)
- fixed: [The upgrade of the store's disks accepted a diverged copy](upgrades/upgrade-accepts-diverged-directory.md)
- fixed: [An upgrade at new addresses waits for the old witnesses](upgrades/upgrade-at-new-addresses-waits-for-old-witnesses.md)
- fixed: [ON CONFLICT did not match an old index with an IN list of columns](upgrades/upgrade-breaks-on-conflict-on-in-list-index.md)
- fixed: [An upsert routine of 0.5.0 gave 42702 after the upgrade](upgrades/upgrade-breaks-on-conflict-with-variable-name.md)
- fixed: [Routines of 0.5.0 that named a user's type `money` failed after the upgrade](upgrades/upgrade-breaks-routines-with-hidden-type-names.md)
- **partly fixed**: [Routines of 0.5.0 began to match the case of citext after the upgrade](upgrades/upgrade-changes-citext-comparison-in-routines.md)
- fixed: [Two corrected conversions changed the indexes of 0.5.0](upgrades/upgrade-changes-two-conversions-in-old-indexes.md)
- fixed: [A deferred foreign key blocks every statement after an upgrade](upgrades/upgrade-deferred-foreign-key-blocks-all-statements.md)
- fixed: [The upgrade disabled a correct procedure of 0.4.0](upgrades/upgrade-disables-procedure-with-inout-argument.md)
- fixed: [The upgrade disabled the WHEN OTHERS fallback of a stored routine](upgrades/upgrade-disables-when-others-fallback.md)
- fixed: [An upgrade ended a continuous backup](upgrades/upgrade-ends-continuous-backup.md)
- **open**: [A generated text of an interval keeps the style of its writer after the upgrade](upgrades/upgrade-from-0-4-keeps-generated-interval-text.md)
- fixed: [The upgrade invalidated an index on a wrapper of lower()](upgrades/upgrade-invalidates-index-on-pure-routine.md)
- fixed: [After an upgrade, indexes on corrected functions missed rows](upgrades/upgrade-keeps-indexes-of-changed-functions.md)
- fixed: [The upgrade kept an outdated index valid](upgrades/upgrade-keeps-outdated-index-valid.md)
- fixed: [The upgrade of a large generated column exceeds the transaction limit](upgrades/upgrade-large-generated-column-blocks-all-statements.md)
- fixed: [During the upgrade, storage nodes advised erasing healthy replicas](upgrades/upgrade-log-advises-erasing-healthy-replicas.md)
- fixed: [The upgrade did not see that some indexes had changed](upgrades/upgrade-misses-indexes-of-changed-routines.md)
- fixed: [The upgrade did not rebuild an index that formats the interval of a routine or a domain](upgrades/upgrade-misses-interval-index-behind-routine.md)
- fixed: [The upgrade overwrites its own cascaded update](upgrades/upgrade-overwrites-cascaded-row.md)
- fixed: [The upgrade overwrote correct generated values and index entries](upgrades/upgrade-overwrites-stored-generated-values.md)
- fixed: [The upgrade overwrote generated values that no changed construct affects](upgrades/upgrade-overwrites-unaffected-generated-values.md)
- fixed: [A new built-in type took over the definitions that named public.xid](upgrades/upgrade-rebinds-definitions-to-new-builtin-type.md)
- fixed: [Corrected binding rules changed the keys of an index on a quoted body](upgrades/upgrade-rebinds-indexed-quoted-body.md)
- fixed: [The upgrade replaced correct index entries by wrong ones](upgrades/upgrade-rebuild-corrupts-correct-index.md)
- fixed: [The upgrade rebuilt an index with another function](upgrades/upgrade-rebuilds-index-with-other-search-path.md)
- **open**: [The upgrade of the store's disks waits if one replica has an old disk (open)](upgrades/upgrade-refused-with-one-old-disk.md)
- fixed: [No column could be appended to an old view with NULLIF of a domain](upgrades/upgrade-refuses-column-added-to-old-view.md)
- fixed: [An old view with an overloaded call cannot be replaced after the upgrade](upgrades/upgrade-refuses-old-view-replacement-with-overload.md)
- fixed: [CREATE OR REPLACE VIEW refused the text of an old view](upgrades/upgrade-refuses-unchanged-view-replacement.md)
- fixed: [After an upgrade, a zone such as posix/Europe/Oslo blocked logins and inserts](upgrades/upgrade-rejects-host-time-zone-names.md)
- fixed: [A function's own error code kept the upgrade from ending](upgrades/upgrade-retries-raised-internal-error-forever.md)
- fixed: [The upgrade runs every role's functions as the superuser](upgrades/upgrade-runs-index-functions-as-superuser.md)
- fixed: [The upgrade empties a unique index whose function needs a search path](upgrades/upgrade-search-path-disables-unique-index.md)
- **partly fixed**: [The upgrade set a referencing column to NULL](upgrades/upgrade-sets-referencing-column-to-null.md)
- fixed: [New columns of a system table shifted those of a view](upgrades/upgrade-shifts-columns-of-view-on-system-table.md)
- fixed: [The upgrade kept the old key type of NULLIF in an index with a routine](upgrades/upgrade-skips-nullif-index-with-routine.md)
- fixed: [A lagging replica kept the upgraded store from starting](upgrades/upgrade-with-lagging-replica-never-starts.md)
- fixed: [A name that two databases shared kept the upgrade from ending](upgrades/upgrade-with-two-databases-blocks-all-statements.md)
- fixed: [A new column hid an argument of an upgraded body](upgrades/upgraded-body-argument-captured-by-new-column.md)
- fixed: [An upgraded body kept the old name of a schema in its search path](upgrades/upgraded-body-keeps-stale-search-path.md)
- fixed: [Renaming an upgraded routine breaks a body without dependencies](upgrades/upgraded-body-without-dependencies-breaks-at-rename.md)
- fixed: [An upgraded check rejected its own rows](upgrades/upgraded-citext-check-empties-restored-table.md)
- fixed: [A trigger that passed citext as a later argument of replace failed every INSERT](upgrades/upgraded-citext-routine-blocks-writes.md)
- fixed: [The installer of an old extension could replace its functions](upgrades/upgraded-extension-function-replaceable.md)
- fixed: [The exit record of an earlier format is ignored](upgrades/witness-exit-record-of-format-2-ignored.md)
