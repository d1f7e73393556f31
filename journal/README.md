# Journal

One file per design decision: the problem, the options with their numbers, and what failed. An entry describes the code at the time of its
decision; [docs/](../docs) describes it now.

Each `bug-*.md` records one bug: who found it, how it showed, its cause, the fix with its cost, and its test.

| Topic | Entries |
|---|---|
| Architecture and protocols | [architecture](architecture.md), [protocol-models](protocol-models.md), [cluster-state-format](cluster-state-format.md), [cluster-identity](cluster-identity.md), [upgrade](upgrade.md), [duplication](duplication.md), [package-layout](package-layout.md) |
| Log, fence and freshness | [log-barrier](log-barrier.md), [quorum-ring](quorum-ring.md), [write-budget](write-budget.md), [sealing](sealing.md), [hedging](hedging.md), [spare-slots](spare-slots.md), [slot-cost](slot-cost.md), [steady-tail](steady-tail.md), [witness-reads](witness-reads.md), [evidence-of-exit](evidence-of-exit.md) |
| Failure detection and failover | [failure-detection](failure-detection.md), [lasting-outage](lasting-outage.md), [correlated-failover](correlated-failover.md), [failover-by-final-checkpoint](failover-by-final-checkpoint.md) |
| Locks and commits | [claims-in-unindexed-order](claims-in-unindexed-order.md), [transaction-packages](transaction-packages.md), [commit-dependencies](commit-dependencies.md), [passing-locks](passing-locks.md), [queue-rule](queue-rule.md), [proofs-under-locks](proofs-under-locks.md), [implicit-locks](implicit-locks.md), [locking-reads](locking-reads.md), [requested-locks](requested-locks.md), [statement-locks](statement-locks.md), [deadlock-detection](deadlock-detection.md), [hot-counters](hot-counters.md), [counter-algebra](counter-algebra.md), [long-waits-on-hot-rows](long-waits-on-hot-rows.md), [speculative-operations](speculative-operations.md), [predicted-reads](predicted-reads.md), [read-copies](read-copies.md), [read-only-snapshots](read-only-snapshots.md), [large-write-sets](large-write-sets.md), [session-locks](session-locks.md) |
| Partitions and files | [blobs](blobs.md), [index-levels](index-levels.md), [partition-layers](partition-layers.md), [sorted-file-format](sorted-file-format.md), [compressed-pages](compressed-pages.md), [packed-reads](packed-reads.md), [concurrent-reads](concurrent-reads.md), [tiered-compaction](tiered-compaction.md), [compaction-scheduling](compaction-scheduling.md), [cold-reads](cold-reads.md), [aged-reads](aged-reads.md), [cache-eviction](cache-eviction.md), [disk-cache](disk-cache.md), [cache-scaling](cache-scaling.md), [file-marking](file-marking.md), [bulk-load](bulk-load.md), [backup](backup.md), [history](history.md), [logical-replication](logical-replication.md) |
| Moves | [mass-handoff](mass-handoff.md), [batched-release](batched-release.md), [drain-polling](drain-polling.md), [swamped-node](swamped-node.md), [mass-scale-in](mass-scale-in.md), [hot-shift](hot-shift.md), [open-transactions-in-moves](open-transactions-in-moves.md) |
| Balancing and autoscaling | [allocator](allocator.md), [sampled-placement](sampled-placement.md), [overload-test](overload-test.md), [ramp-moves](ramp-moves.md), [slow-node](slow-node.md), [slow-machine](slow-machine.md), [announced-sale](announced-sale.md), [autoscaler](autoscaler.md), [balancing](balancing.md), [demand-estimate](demand-estimate.md), [sharded-groups](sharded-groups.md), [colocated-entries](colocated-entries.md) |
| Overload and memory | [admission](admission.md), [credits](credits.md), [pool-exhaustion](pool-exhaustion.md), [long-statements](long-statements.md), [node-memory](node-memory.md) |
| CPU time | [cpu-per-transaction](cpu-per-transaction.md), [cpu-warm-state](cpu-warm-state.md), [request-path](request-path.md), [engine-mutex](engine-mutex.md), [engine-latches](engine-latches.md), [mutex-convoy](mutex-convoy.md), [io-tick](io-tick.md), [get-cost](get-cost.md), [huge-pages](huge-pages.md), [node-cores](node-cores.md) |
| Object storage | [unsafe-stores](unsafe-stores.md), [s3-behaviour](s3-behaviour.md), [endpoint-cascade](endpoint-cascade.md), [storage-layout](storage-layout.md), [storage-recovery](storage-recovery.md), [storage-cpu](storage-cpu.md), [storage-wakeups](storage-wakeups.md), [storage-space](storage-space.md), [storage-throttle](storage-throttle.md), [storage-overload](storage-overload.md), [storage-zones](storage-zones.md) |
| Proxy | [proxy-requests](proxy-requests.md), [learned-routing](learned-routing.md), [proxy-cpu](proxy-cpu.md), [login-storms](login-storms.md), [cursors-and-resumption](cursors-and-resumption.md) |
| Planning and execution | [bound-tree](bound-tree.md), [query-executor](query-executor.md), [access-paths](access-paths.md), [conservative-plan](conservative-plan.md), [planner-statistics](planner-statistics.md), [literal-templates](literal-templates.md), [parallel-scans](parallel-scans.md), [parallel-reads](parallel-reads.md), [index-entries](index-entries.md), [numeric-counters](numeric-counters.md), [long-inserts](long-inserts.md), [row-decoding](row-decoding.md), [tpcc-and-sysbench](tpcc-and-sysbench.md) |
| SQL language | [sql-values](sql-values.md), [builtin-functions](builtin-functions.md), [case-mapping](case-mapping.md), [domains](domains.md), [plpgsql](plpgsql.md), [triggers](triggers.md), [listen-notify](listen-notify.md), [gin-indexes](gin-indexes.md), [lock-table](lock-table.md) |
| Catalog and schema | [replicated-catalog](replicated-catalog.md), [additive-schema-changes](additive-schema-changes.md), [pipelined-backfill](pipelined-backfill.md), [stored-expressions](stored-expressions.md), [stored-definitions](stored-definitions.md), [old-definitions](old-definitions.md), [ordered-sequences](ordered-sequences.md), [sequence-blocks](sequence-blocks.md), [databases](databases.md), [privileges](privileges.md) |
| Operations | [monitoring](monitoring.md), [latency-causes](latency-causes.md), [dashboard-in-incidents](dashboard-in-incidents.md), [kubernetes](kubernetes.md), [connection-defaults](connection-defaults.md) |
| Testing | [simulator](simulator.md), [flaky-tests](flaky-tests.md), [fault-runs](fault-runs.md), [faults-on-separate-machines](faults-on-separate-machines.md), [client-compatibility](client-compatibility.md), [applications](applications.md), [generated-sessions](generated-sessions.md), [generated-concurrent-sql](generated-concurrent-sql.md), [review-of-changed-tests](review-of-changed-tests.md) |
| Benchmarks and spikes | [onsale-workload](onsale-workload.md), [load-generator](load-generator.md), [baseline](baseline.md), [cost-of-correctness-fixes](cost-of-correctness-fixes.md), [first-spike](first-spike.md), [spike-latency](spike-latency.md), [slow-minute](slow-minute.md), [full-scale](full-scale.md), [full-scale-runs](full-scale-runs.md), [full-scale-tail](full-scale-tail.md), [ramp-rehearsal](ramp-rehearsal.md), [orm-workload](orm-workload.md), [orm-scaling](orm-scaling.md) |
