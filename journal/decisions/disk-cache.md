# A cache tier on local disk

Subject: Partitions and files

## Problem

Narrow rows grow with every sale, and memory does not. Each miss costs a GET of 10 to 30 ms.

## Design

The tier takes the blocks that the memory cache evicts, except those on probation. Writing through would also store every compaction's
short-lived output, and would write on nodes whose data fits in memory. The file is a ring and is unlinked at once. Its index and
checksums are in memory, so no restart, reverted disk or lost write can produce a wrong block, and the price is a cold start.

## Results

The method is that of [cache-eviction](cache-eviction.md). The file was in the operating system's page cache, so these are upper bounds for an SSD.

| Data set; cache, MB | GETs per request | Compute µs | Storage µs | Worst class's p99, ms |
|---|---|---|---|---|
| Small; 1.2 | 1.12 to 0.04 | 738 to 687 | 1,356 to 1,084 | 112 to 58 |
| Small; 0.5 | 3.47 to 0.05 | 977 to 782 | 1,715 to 1,059 | 279 to 80 |
| Large; 12 | 0.95 to 0.03 | 308 to 248 | 347 to 141 | 123 to 70 |
| Large; 5 | 2.81 to 0.05 | 440 to 319 | 555 to 134 | 324 to 72 |

## Decision

Kept behind `--disk-cache`. No size is a safe default: a temporary directory can be memory or a network volume, and Kubernetes evicts a
pod that exceeds the size limit of one. The tier does nothing for a new node in a spike.
