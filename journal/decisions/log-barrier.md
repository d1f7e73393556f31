# Durability, freshness and the lease are one wait

Subject: Log, fence and freshness

## Problem

A reply may leave a node only when three things hold: the records that it depends on are durable (I1), the
node has proved that it was unfenced after the request arrived (I5), and the snapshot lies within the
durable lease. Three mechanisms would mean three kinds of waiter and three ways to forget one.

## Options

1. Log sequence numbers on every version, a separate proof counter, and a check of the lease before each read.
   An idle node's lease has always expired, so its first read would wait one round for the lease and a
   second for the proof.
2. Wait for everything appended so far. Simple, but on a busy node every statement of an interactive
   transaction would pay a storage round.
3. Take record stamps and slot clocks from one clock under one mutex. A durable slot with clock C then
   proves that every record stamped up to C is durable, and that the node was unfenced after C was issued.

## Decision

Option 3. A participant keeps one timestamp, the maximum of its first contact and the proposals of the
versions that it has read, tombstones included. The lease is checked when results are released, not when they
are read, so execution overlaps the proof and an idle node pays one round.

The first draft took the commit timestamp from the clock and appended afterwards. A slot could close in
between, with a clock above the timestamp and without the record. `Log.Append` therefore issues the stamp.
