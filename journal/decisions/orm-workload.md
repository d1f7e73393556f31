# The on-sale on an ORM's schema

Subject: Benchmarks and spikes

## Problem

The keyed schema ran at 100,000 requests/s, and independently written ticketing workloads at 250 to 8,000/s. Its composite keys tell the
database which rows belong together, and it has one secondary index. It could not show what most applications would meet.

## Options

| Option | Verdict |
|---|---|
| A second benchmark with its own generator and checker | Twice the code, and figures that are not comparable |
| The same requests and checker, with other SQL | Chosen. Fourteen statements keep their parameters and results. |

The server assigns ids, so each hold and payment also stores the client's request ID, and the checker finds rows by that. A sweep returns
the holds that it expired, and the history gets an expiry for each, so the existing rules apply. After a sweep with an unknown outcome, any
hold may have expired. "Sold out" stays a property of a section, and needs a plain read, because `SKIP LOCKED` cannot prove it.

PostgreSQL analyzes `holds` while it is empty, and its cached plans can then scan the table. It is measured with `enable_seqscan=off`.

## What it found

- A ramp to 20,000/s on separate machines gave 20 false foreign-key errors. A move had aborted the participant that held the new `holds` row,
  the check then read the new owner, and the error was reported without confirming the old one. No fault was injected. The keyed schema
  cannot show this, since a transaction there reads its own writes on one node.
- A planner estimate that counted NULL keys made the ticket limit scan all seats.
- A request costs 0.7 to 1.2 ms of CPU at 4,000 to 8,000/s. A hold makes several dependent calls to other nodes while it holds its seats.
  That ramp held 5,000/s on 4 nodes and collapsed at 12,000/s on 22, with 7 cores busy. With escrow in the sweep and a policy that
  moves less, it holds 11,000/s on 4 pinned nodes and completes every request on 14, with a p99 of seconds. [orm-scaling](orm-scaling.md) has the cause.

## A wrong conclusion

The same run failed the checker with 16 counter mismatches and a partial commit, and we stopped all other work for it. The rows were right when
read again, and a second check of the same history passed. 279 requests had timed out, and 20 holds among them committed while the
checker was scanning. The checker needs a quiescent database.
