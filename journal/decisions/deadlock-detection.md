# Deadlocks are detected, not prevented

Subject: Locks and commits

## Problem

Wound-wait needs no messages beyond the wound, but it aborts a younger holder whenever an older transaction
wants its lock. PostgreSQL applications expect to wait: `pgbench` without retries stops at the first 40001,
and its built-in script queues on a few branch rows all the time without ever deadlocking.

## Options

1. Wound at once: aborts in every lock queue.
2. Wound after a delay, only holders that are themselves waiting: still aborts in a convoy, where the holder of
   a teller row waits for the branch row.
3. Edge chasing: a waiter follows waits-for edges, across nodes where needed, through older transactions only.
   If it reaches itself, it is the youngest of a real cycle and aborts.

## Decision

Edge chasing (`internal/txn/deadlock.go`, about 100 lines). A waiter probes after 4 ms, then at doubling
intervals up to 64 ms, so short waits cost nothing. A retry keeps its priority, so it cannot starve. Prepared
transactions never wait, so they are never part of a cycle.

An escrow operation that waits for any of several pending deltas is treated as waiting for all of them. That can
report a deadlock which the end of a third transaction would have resolved; the result is a retry.

## A bug that 2 of 100,800 simulated seeds found

A probe finds a transaction through its coordinator. The coordinator's entry was removed when its local participant ended,
which a move can cause while the transaction waits on another node. A cycle through such a transaction was never found, and
its members waited for ever. The entry now lasts until the transaction finishes.
