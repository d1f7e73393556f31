# An independent check of the promises under faults

Subject: Testing

The repository's tests share their authors' assumptions. So an independent tester (a model), who had not written the system, listed the promises of the README, the guarantees page and the guides,
recorded what clients sent and received on real processes under faults, and checked the record. Its checker extends an earlier tester's, uses only the CLI and SQL, and is not in this repository.

## Method

Each cluster has three storage nodes in three zones with 10 to 30 ms of latency, two controllers, two proxies and up to seven compute nodes, in its own network namespace.

| Scenario | Faults |
|---|---|
| Operations | Moves, splits, merges and scaling; an owner paused for 15 s; a zone killed or paused for 15 s; `spate upgrade` while an old node is killed |
| Network, 80 s | Relays cut, delay and reset links, in one direction or both; two or three storage nodes stop; kills and pauses of every role; empty and old disks |
| Crashes, 120 s | After an upgrade: those kills, pauses and disks, SIGTERM, SIGKILL of every process, dropped packets of any role, and slow, refused or unanswered storage requests |
| Overload | 600 clients of CPU-bound statements for 20 s, a kill, and the autoscaler's growth and shrinking |

Each ends with SIGKILL of every process, a restart and a read of every table. The first three also replicate two tables to PostgreSQL 18 and from there to another Spate database. They then open
a branch, the instant of a compute fault in the history, and a restored backup, and kill a node of each copy. Finally the checker corrupts each record, one value at a time, and must report it.

## Result

One run of `f9d171c6` on 6 cores took 363 s and recorded 292,977 transactions. The counts are assertions, so a transaction counts once for each copy in which it was sought.

| Promise | Checked | Violations | Corruptions detected |
|---|---|---|---|
| Acknowledged commits survive | 57,836 | 0 | 4 of 4 |
| Serializable and atomic | 202,607 | 0 | 17 of 17 |
| A read sees earlier commits | 86,336 | 0 | 4 of 4 |
| 40001 means no commit | 111,923 | 0 | 6 of 6 |
| A request commits at most once | 342,907 | 0 | 6 of 6 |
| A move or pause delays by at most 2 s | 10,463 | 0 | 2 of 2 |
| Counters keep their bound; sold out is true | 149,807 | 0 | 9 of 9 |
| Constraints and indexes hold | 15,445 | 0 | 6 of 6 |
| Cached plans are current | 5,719 | 0 | 2 of 2 |
| Advisory locks exclude | 1,358 | 0 | 6 of 6 |
| Only documented errors and lost connections | 292,977 | 0 | 12 of 12 |
| Sequences are distinct and ordered | 152,601 | 0 | 8 of 8 |
| SKIP LOCKED claims each row once | 30,513 | 0 | 8 of 8 |
| Only requested locks change results | 6,697 | 0 | 6 of 6 |
| A read after a lock sees earlier holders | 4,749 | 0 | 3 of 3 |
| LOCK TABLE excludes | 226 | 0 | 3 of 3 |
| NOTIFY arrives once, in commit order | 91,914 | 0 | 16 of 16 |
| A branch is a snapshot | 36,987 | 0 | 6 of 6 |
| History has the past instant | 37,761 | 0 | 6 of 6 |
| A backup is a snapshot | 70,903 | 0 | 6 of 6 |
| Replication to PostgreSQL | 14,670 | 0 | 6 of 6 |
| Replication from PostgreSQL | 13,470 | 0 | 6 of 6 |
| An upgrade resumes service | 2 | 0 | 2 of 2 |
| Service survives a zone's loss | 1 | 0 | 1 of 1 |
| The node count follows load | 2 | 0 | 2 of 2 |
| An overload refusal has no effect | 237 | 0 | 1 of 1 |
| No false report of lost slots | 343 | 0 | 8 of 8 |
| Service resumes; copies open; no panic | 59 | 0 | 11 of 11 |

Among its faults were 40 kills or terminations and 22 pauses of compute nodes, 36 kills or pauses of proxies and controllers, 2 empty and 3 old disks, 456 connection resets, and 235 moves, splits and merges.
[The counts of durable slots](double-faults-of-the-log.md) raised no alarm in its 109 seals, nor in about 600 seals of the earlier runs.

## What the earlier runs found

- [A retry skipped the row that its own earlier attempt had locked](../bugs/locks/lock-of-abandoned-attempt.md). Under 2,600 resets, 9 of 5,321 transactions were wrong before the fix, and 0 of 5,551 after it. The tester wrote that fix and the next.
- [A wait counted as run time](../bugs/resource-limits/wait-counted-as-run-time.md), which delayed a small read by 21.7 s under overload.
- A compute node that gets SIGTERM while it starts exits with the error `context canceled`. That [was fixed later](../bugs/operations/compute-node-fails-on-sigterm-during-start.md), and a test requires an exit without an error.

Two checks were narrowed after they failed. One now accepts that exit, once per SIGTERM. The other accepts 55P03 from a `lock_timeout` during `DROP INDEX`, which requests a lock in PostgreSQL too:
all 11 such errors of two further runs overlapped one, and there was none in 1,294 transactions with only index builds.

## Not covered

- Clock skew, power loss, corrupt or full disks, reverted machines, and stores other than the built-in one.
- A real loss of log slots. The check of that alarm was shown to fail only on a corrupted record.
- An upgrade between different builds, or with new credentials. The upgrade, the zone's loss and autoscaling have only one or two samples per run.
- The 2 s limit during random faults, where its exceptions overlap. It is checked during planned moves and the pause of one owner.
- Agents, Kubernetes, several machines, and high rates: the load was about 1,000 transactions/s on small tables.
- Schema changes and `TRUNCATE` in replicated tables, faults of PostgreSQL, privileges, and the SQL language itself.
- `--witness`, long `READ ONLY` transactions, cursors and session state had one earlier run, of `52a1a2e7`, without a violation of theirs.

## Repeated on the last product change

On `53b3d49f`, the same check passed with another seed and 303,081 transactions. Another tester's 47 cases of released data and upgrades ran too, and 35 passed.
The other 12 open old data, and each reported one difference only: an index that an earlier build stored for `USING hash` is still printed as `USING btree`, while a new one is printed as `hash`. The changelog says so.
