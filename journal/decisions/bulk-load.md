# Loaded rows skip the lock table, and their files form one run

Subject: Partitions and files

## Problem

`COPY` put each row into the lock table, and sorted and uploaded the rows while the statement waited. Each upload became a run
of its own, so a load was followed by a compaction of all of it. A `COPY` below 4 MiB went through the log, a flush and a
compaction: on separate machines, 4 GB loaded became 10 GB stored.

The roofline for a narrow row is about 0.3 µs to parse and encode it and 0.1 µs to write it into a block. Wide rows are
limited by storage, which writes each byte three times.

## Options

One `psql \copy` of 10 million rows of four integers, on one-core nodes of a busy machine, one run each.

| Where the rows wait for their upload | Without an index | With an index in random order |
|---|---|---|
| A memtable | 11.5 s (parser and owner on two nodes) | 38.9 s |
| An array, sorted once at upload by 8-byte abbreviations, and hashed only if searched | 10.7 s (both on one node) | 26.9 s |

The second row also has a faster integer parser. The memtable spent 60% of the owner's time on cache misses in its hash table
and on its tree, and a load in key order needs neither. The array is `lsm.WriteSet`.

## Decisions

- A statement's inserts leave the lock table after 2 MiB. Updates and deletes do so later, because a file does not record which
  columns changed, and the write then conflicts with every reader of the row.
- One buffer fills while the previous one uploads. The buffers of a node share one limit.
- A bulk table holds one index and its reference has its key bounds. `Ingest` adds it to an existing run if nothing overlaps.
  Loads of disjoint keys, in any order and for any number of tables, therefore need no compaction.
- Nothing splits during a `COPY`. The controller splits by size afterwards, which rewrites no file; each child keeps only
  the tables that overlap it.
- Runs that no compaction visits would keep a dropped table for ever, so such tables are removed by their bounds.

One `COPY` of 30 million rows into a node with 256 MiB peaked at 221 MiB. It left 720 MiB of data and 2.2 GB on the three replicas, so
nothing was written twice, and the table then split into four partitions on four nodes. It took 55 s on an overloaded machine.

## Known costs

- One stream is limited by one core: the parser waits for the owner, so a second node gains nothing.
- Parallel streams into one index in random order look every entry up in each other's buffers and files: 190,000 rows/s on 8 streams,
  against 545,000 on one. Skipping the look-up for entries that contain the primary key looked safe and is not: a delete and a
  put of one entry could be applied out of commit order on the index's node. Create such an index after the load.
- An index in random order arrives as overlapping runs, and is compacted once.
- Each distinct parent of a foreign key stays in memory until commit, at about 80 bytes.
