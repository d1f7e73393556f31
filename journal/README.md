# Journal

An entry describes the code at the time of writing, in the terms of that time; [docs/](../docs) describes it now.
[CHANGELOG.md](../CHANGELOG.md) has the release of each commit that an entry uses as a version name.

- [decisions/](decisions) has one file per design decision: the problem, the options with their numbers, and what failed. They are listed below.
- [bugs/](bugs/README.md) has one file per bug: who found it, how it showed, its cause, the fix with its cost, and its test.

To add an entry, write decisions/TOPIC.md or bugs/AREA/NAME.md, starting with its title as a heading. A decision also needs a "Subject:" line
with one of the headings below. Then run `go run ./journal`, which writes both indexes. That also resolves a merge conflict in them.

## Architecture and protocols

- [architecture](decisions/architecture.md): Architecture: one log per node, fenced at object storage
- [cluster-identity](decisions/cluster-identity.md): The identity of a cluster
- [cluster-state-format](decisions/cluster-state-format.md): Stored form of the cluster state
- [duplication](decisions/duplication.md): Duplication, dead code and import order
- [package-layout](decisions/package-layout.md): Package layout and terms
- [protocol-models](decisions/protocol-models.md): Protocol models
- [upgrade](decisions/upgrade.md): An upgrade is a failover of all nodes at once

## Log, fence and freshness

- [double-faults-of-the-log](decisions/double-faults-of-the-log.md): Two faults of one log slot
- [evidence-of-exit](decisions/evidence-of-exit.md): Evidence that a witness has exited
- [hedging](decisions/hedging.md): Hedging log writes
- [log-barrier](decisions/log-barrier.md): Durability, freshness and the lease are one wait
- [quorum-ring](decisions/quorum-ring.md): One storage round per commit
- [sealing](decisions/sealing.md): Finding the end of a log
- [slot-cost](decisions/slot-cost.md): The fixed cost of a slot
- [slow-replica-groups](decisions/slow-replica-groups.md): Two slow replica groups, and the other stalls of the eighth cluster
- [spare-slots](decisions/spare-slots.md): One slow storage server, and request rate limits
- [steady-tail](decisions/steady-tail.md): The steady tail at the peak
- [witness-reads](decisions/witness-reads.md): Freshness without a storage round
- [write-budget](decisions/write-budget.md): Sharing a write rate limit

## Failure detection and failover

- [correlated-failover](decisions/correlated-failover.md): The loss of a zone
- [failover-by-final-checkpoint](decisions/failover-by-final-checkpoint.md): Failover goes through one final checkpoint
- [failure-detection](decisions/failure-detection.md): Failure detection under overload
- [lasting-outage](decisions/lasting-outage.md): A node that stays unreachable

## Locks and commits

- [claims-in-unindexed-order](decisions/claims-in-unindexed-order.md): Claims in an unindexed order, and ranges that reject most rows
- [commit-dependencies](decisions/commit-dependencies.md): One rule for all lock modes
- [counter-algebra](decisions/counter-algebra.md): Counters by algebra
- [deadlock-detection](decisions/deadlock-detection.md): Deadlocks are detected, not prevented
- [foreign-key-locks](decisions/foreign-key-locks.md): The check of a foreign key locks its parent
- [hot-counters](decisions/hot-counters.md): A hot counter in transactions that span nodes
- [implicit-locks](decisions/implicit-locks.md): Reads that lock although they ask for no lock
- [large-write-sets](decisions/large-write-sets.md): Large write sets go to files and keep exact locks
- [locking-reads](decisions/locking-reads.md): Reads that lock for applications that never retry
- [long-waits-on-hot-rows](decisions/long-waits-on-hot-rows.md): Waits of 10 s and more with 600 connections
- [passing-locks](decisions/passing-locks.md): Locks pass on at prepare
- [predicted-reads](decisions/predicted-reads.md): Reads under a contended lock are predicted
- [proofs-under-locks](decisions/proofs-under-locks.md): Freshness proofs under a contended lock
- [queue-rule](decisions/queue-rule.md): One queue rule, with bounded overtaking
- [read-copies](decisions/read-copies.md): Read copies of a row that everyone reads
- [read-only-snapshots](decisions/read-only-snapshots.md): Snapshots that never advance
- [requested-locks](decisions/requested-locks.md): Only requested locks change results
- [session-locks](decisions/session-locks.md): A session-level advisory lock is a stored grant with a holder, and fences commits
- [speculative-operations](decisions/speculative-operations.md): Remote writes travel with the prepare
- [statement-locks](decisions/statement-locks.md): A statement locks at its first read
- [transaction-packages](decisions/transaction-packages.md): The packages of the transaction layer

## Partitions and files

- [aged-reads](decisions/aged-reads.md): Reads of aged data
- [backup](decisions/backup.md): Backups: first a scan in one transaction, then a copy of files
- [blobs](decisions/blobs.md): Wide rows as blobs
- [bulk-load](decisions/bulk-load.md): Loaded rows skip the lock table, and their files form one run
- [cache-eviction](decisions/cache-eviction.md): Cache eviction and warming
- [cache-scaling](decisions/cache-scaling.md): Caches as an input to scaling and health
- [cold-reads](decisions/cold-reads.md): Cold reads
- [compaction-scheduling](decisions/compaction-scheduling.md): Compaction scheduling
- [compressed-pages](decisions/compressed-pages.md): Compressed pages
- [concurrent-reads](decisions/concurrent-reads.md): Reads of a partition without a lock
- [disk-cache](decisions/disk-cache.md): A cache tier on local disk
- [file-marking](decisions/file-marking.md): Marking files without reading logs
- [history](decisions/history.md): History and branches
- [index-levels](decisions/index-levels.md): Index levels, filter parts and bounds
- [logical-replication](decisions/logical-replication.md): Logical replication
- [packed-reads](decisions/packed-reads.md): Cheap reads of cold, aged rows
- [partition-layers](decisions/partition-layers.md): Layers of a partition: segments, deltas, queues and compaction
- [sorted-file-format](decisions/sorted-file-format.md): Sorted files: an own format instead of Pebble's sstable
- [tiered-compaction](decisions/tiered-compaction.md): Tiered compaction, garbage and old snapshots

## Moves

- [batched-release](decisions/batched-release.md): Releasing many ranges from a saturated node
- [drain-polling](decisions/drain-polling.md): One poll for all drains
- [hot-shift](decisions/hot-shift.md): The hot shift
- [mass-handoff](decisions/mass-handoff.md): Moving thousands of partitions at once
- [mass-scale-in](decisions/mass-scale-in.md): The stall after scaling out and straight back
- [open-transactions-in-moves](decisions/open-transactions-in-moves.md): Open transactions in a move
- [swamped-node](decisions/swamped-node.md): A swamped node gives up ranges whole

## Balancing and autoscaling

- [allocator](decisions/allocator.md): One cost for placement
- [announced-sale](decisions/announced-sale.md): A sale that opens as a step
- [autoscaler](decisions/autoscaler.md): Requesting nodes in the first half second
- [balancing](decisions/balancing.md): Balancing and autoscaling rules
- [colocated-entries](decisions/colocated-entries.md): Index entries in the shard of their row
- [demand-estimate](decisions/demand-estimate.md): Estimating demand
- [overload-test](decisions/overload-test.md): When a node is overloaded
- [ramp-moves](decisions/ramp-moves.md): Fewer moves in a ramp
- [sampled-placement](decisions/sampled-placement.md): Placement by replaying transactions
- [sharded-groups](decisions/sharded-groups.md): Keys that only grow are sharded
- [slow-machine](decisions/slow-machine.md): Slow machines, busy nodes and the handoffs of a ramp
- [slow-node](decisions/slow-node.md): Slow nodes

## Overload and memory

- [admission](decisions/admission.md): Admission
- [credits](decisions/credits.md): Credits at the sender
- [early-refusal](decisions/early-refusal.md): When an early refusal helps
- [long-statements](decisions/long-statements.md): The on-sale beside scans and lock waiters
- [node-memory](decisions/node-memory.md): The memory of a compute node
- [pool-exhaustion](decisions/pool-exhaustion.md): Goodput after the loss of a zone

## CPU time

- [cpu-per-transaction](decisions/cpu-per-transaction.md): CPU per transaction: first round
- [cpu-warm-state](decisions/cpu-warm-state.md): CPU per transaction: second round
- [engine-latches](decisions/engine-latches.md): A node that uses all its cores
- [engine-mutex](decisions/engine-mutex.md): One mutex per node, and reads that never block under it
- [get-cost](decisions/get-cost.md): The CPU time of a GET
- [huge-pages](decisions/huge-pages.md): Huge pages for a compute node's heap
- [io-tick](decisions/io-tick.md): An I/O tick for compute nodes
- [mutex-convoy](decisions/mutex-convoy.md): The engine's mutex never hands over
- [node-cores](decisions/node-cores.md): What a compute node gains from a second core
- [request-path](decisions/request-path.md): CPU time of a request on a compute node: third round

## Object storage

- [endpoint-cascade](decisions/endpoint-cascade.md): One hot object stalled every log
- [s3-behaviour](decisions/s3-behaviour.md): The S3 client, read against Amazon's behaviour
- [storage-cpu](decisions/storage-cpu.md): CPU time of a storage request
- [storage-layout](decisions/storage-layout.md): Where the stand-in keeps bodies
- [storage-overload](decisions/storage-overload.md): Overload of storage must not sustain itself (I15)
- [storage-recovery](decisions/storage-recovery.md): Restarting a storage replica whose disk may be old
- [storage-space](decisions/storage-space.md): How soon the stand-in frees space
- [storage-throttle](decisions/storage-throttle.md): Large uploads and log writes in the stand-in
- [storage-wakeups](decisions/storage-wakeups.md): Storage's share of a request's CPU time
- [storage-zones](decisions/storage-zones.md): Zones in the built-in store
- [unsafe-stores](decisions/unsafe-stores.md): Stores that lose data

## Proxy

- [cursors-and-resumption](decisions/cursors-and-resumption.md): Cursors, and statements with several transactions
- [learned-routing](decisions/learned-routing.md): Learned routing
- [login-storms](decisions/login-storms.md): Logins hold a slot only while they compute, oldest first
- [proxy-cpu](decisions/proxy-cpu.md): CPU time of the proxy
- [proxy-requests](decisions/proxy-requests.md): One request per Sync

## Planning and execution

- [access-paths](decisions/access-paths.md): Choosing plans and taking row locks
- [bound-tree](decisions/bound-tree.md): Compiling through a tree
- [conservative-plan](decisions/conservative-plan.md): A conservative plan for statements with side effects
- [index-entries](decisions/index-entries.md): Index entries hold only what their key cannot restore
- [literal-templates](decisions/literal-templates.md): Literals become parameters in the binder
- [long-inserts](decisions/long-inserts.md): Multi-row INSERT
- [numeric-counters](decisions/numeric-counters.md): Escrow for numerics
- [parallel-reads](decisions/parallel-reads.md): Independent reads of a statement share a round
- [parallel-scans](decisions/parallel-scans.md): Long scans join their nodes first, and the owners reduce the rows
- [planner-statistics](decisions/planner-statistics.md): The planner samples indexes, and keeps several plans per statement
- [query-executor](decisions/query-executor.md): Executing queries
- [row-decoding](decisions/row-decoding.md): CPU time of the executor
- [tpcc-and-sysbench](decisions/tpcc-and-sysbench.md): TPC-C and sysbench

## SQL language

- [builtin-functions](decisions/builtin-functions.md): Matching PostgreSQL's functions
- [case-mapping](decisions/case-mapping.md): Case mapping and its upgrade
- [domains](decisions/domains.md): A domain is a label on its base type
- [gin-indexes](decisions/gin-indexes.md): GIN indexes
- [listen-notify](decisions/listen-notify.md): LISTEN and NOTIFY
- [lock-table](decisions/lock-table.md): LOCK TABLE
- [plpgsql](decisions/plpgsql.md): Running PL/pgSQL
- [sql-values](decisions/sql-values.md): SQL values and their stored forms
- [triggers](decisions/triggers.md): Row triggers are steps that only a table with triggers gets

## Catalog and schema

- [additive-schema-changes](decisions/additive-schema-changes.md): Additive schema changes abort no transaction
- [binding-versions](decisions/binding-versions.md): Stored text keeps the binding rules of its release
- [comparing-definitions](decisions/comparing-definitions.md): Comparing definitions across a schema change
- [databases](decisions/databases.md): Databases, temporary tables and sessions share one catalog
- [old-definitions](decisions/old-definitions.md): Definitions of earlier versions
- [ordered-sequences](decisions/ordered-sequences.md): One allocator keeps sequences in order
- [pipelined-backfill](decisions/pipelined-backfill.md): Pipelined index builds
- [privileges](decisions/privileges.md): Privileges are checked at compilation, in a namespace per role
- [replicated-catalog](decisions/replicated-catalog.md): The catalog is a read-one, write-all copy
- [sequence-blocks](decisions/sequence-blocks.md): Sequences hand out blocks that grow with the rate
- [stored-definitions](decisions/stored-definitions.md): Stored definitions
- [stored-expressions](decisions/stored-expressions.md): Expressions and views are stored as SQL text

## Operations

- [connection-defaults](decisions/connection-defaults.md): Database names, the stand-in's TLS and the password
- [dashboard-in-incidents](decisions/dashboard-in-incidents.md): The dashboard during an incident
- [kubernetes](decisions/kubernetes.md): Compute nodes are single pods from a PodTemplate
- [latency-causes](decisions/latency-causes.md): Latency by cause and node
- [monitoring](decisions/monitoring.md): Monitoring reads existing counters, and heartbeats carry totals

## Testing

- [applications](decisions/applications.md): Third-party applications
- [client-compatibility](decisions/client-compatibility.md): Compatibility is tested with real clients and a serial-order oracle
- [fault-runs](decisions/fault-runs.md): Long fault runs on real processes
- [faults-on-separate-machines](decisions/faults-on-separate-machines.md): Faults on separate machines
- [flaky-tests](decisions/flaky-tests.md): Flaky tests and the duration of CI
- [generated-concurrent-sql](decisions/generated-concurrent-sql.md): Generated concurrent SQL
- [generated-sessions](decisions/generated-sessions.md): Generated sessions for state that outlives a statement
- [independent-check](decisions/independent-check.md): An independent check of the promises under faults
- [review-of-changed-tests](decisions/review-of-changed-tests.md): Reviews of changed tests
- [simulator](decisions/simulator.md): Simulator

## Benchmarks and spikes

- [baseline](decisions/baseline.md): The baseline
- [cost-of-correctness-fixes](decisions/cost-of-correctness-fixes.md): Cost of the correctness fixes
- [cost-of-fixes-in-0.6.0](decisions/cost-of-fixes-in-0.6.0.md): Cost of the fixes in 0.6.0
- [first-spike](decisions/first-spike.md): The first spikes to 100,000 requests/s
- [full-scale-runs](decisions/full-scale-runs.md): The four full-scale runs before bd62fbc
- [full-scale-tail](decisions/full-scale-tail.md): The tail at 400,000 requests/s
- [full-scale](decisions/full-scale.md): From 100,000 to 400,000 requests/s
- [growth-on-one-machine](decisions/growth-on-one-machine.md): Growth to 300 nodes and back, on one machine
- [load-generator](decisions/load-generator.md): The load generator's CPU cost
- [night-rehearsal](decisions/night-rehearsal.md): Rehearsing the whole night
- [onsale-workload](decisions/onsale-workload.md): The on-sale's schema and checker
- [orm-scaling](decisions/orm-scaling.md): Why the ORM's on-sale did not scale
- [orm-workload](decisions/orm-workload.md): The on-sale on an ORM's schema
- [ramp-rehearsal](decisions/ramp-rehearsal.md): The ramp rehearsal
- [slow-minute](decisions/slow-minute.md): The slow window a minute into a spike
- [spike-latency](decisions/spike-latency.md): The worst window of the local spike
- [unexplained-stalls](decisions/unexplained-stalls.md): Stalls of earlier runs that were never explained
