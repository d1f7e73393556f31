# Stores that lose data

Subject: Object storage

## Problem

The probe tested each condition on one existing object, without a competitor. MinIO with two server pools passed it: for a new name it picks a
pool before it locks, so a slot and its seal can both be created. With six seals of a committing node, 348 of 16,917 acknowledged rows were lost.
A bucket with an expiry rule passed too.

## Concurrent creates

A race is 4 creates with distinct bodies on each of 16 names. On MinIO 2025-01-20 with two pools of four directories, one race found two winners
in 99 of 100 runs on 32 cores, and in 100 of 100 on two. `Probe` runs three.

A pool can be added later, so the check must repeat.

| When | Cost | Verdict |
|---|---|---|
| Every minute | 1 PUT/s in an idle cluster, and a minute without protection | No |
| After a seal, by reading it back | None | No: the slot is already replaced |
| Before each seal, during the update that marks the node; a result is reused for 2 s | 64 PUTs and no extra round | Kept. Only a seal competes with another writer for a new name. |
| Every 10 minutes while the cluster state changes | 0.1 PUT/s under load, none when idle | Kept, so that the operator hears of it before a failover waits |

A violation is permanent for the process. The seal task retries every 50 ms, and would otherwise get a lucky race within seconds.

## Conditions without a read quorum

MinIO skipped a condition whenever it could not read the object (its issues 21526 and 21603). Only the case of an absent object can be provoked by a
client. Refusing every such build would refuse the single-drive server that people try Spate on, where the quorum fault cannot occur, and a flag to
allow it would be copied into production. So the probe asks MinIO's health check for the write quorum, and accepts 1. The two issues were fixed a
month apart, so builds in between pass.

## Expiry rules

`X-Amz-Expiration` comes with PUT, GET and HEAD responses and needs no permission, unlike `GetBucketLifecycleConfiguration`. The controller reads the
cluster state twice a second, so it sees a new rule at no cost. Failing those requests was rejected: it would stop a sale and save no object, and
backups may well expire.

## The stand-in after a failed fsync

Linux marks pages as clean when their write-back fails, so the next fsync succeeds and replay took unwritten records for durable ones. Replay now
writes the last segment onto itself first. `POSIX_FADV_DONTNEED` is only advice, and `O_DIRECT` is not available on every file system.
