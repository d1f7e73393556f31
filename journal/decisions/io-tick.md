# An I/O tick for compute nodes

Subject: CPU time

## Problem

With 14 proxies and 3,700 requests/s, nearly every request reaches a node in a packet of its own. Profiles attributed about 35 µs per request to that.

## What was tried

Commit `d5f3e6a`: a node with one processor sleeps for a tick whenever it is idle, without telling Go's scheduler, so all its sockets
share one wake-up. One one-core node, 14 proxies, the on-sale at 3,700/s, three runs on a quiet machine:

| Tick | Node CPU per request | Context switches/s | p99 of holds |
|---|---|---|---|
| None | 119, 111, 117 µs | 1,140 to 1,250 | 48.8, 42.1, 41.1 ms |
| 1 ms | 112, 103, 104 µs | 710 to 800 | 49.2, 43.2, 43.6 ms |
| 2 ms | 122, 101, 103 µs | 470 to 510 | 51.5, 46.0, 46.0 ms |

## Decision

Not kept. It saves about 9 µs of a node's 116, and adds its length to every statement of an interactive lock holder, so it would need the
proxy's rules for when to pace and one for contention. It gains nothing at saturation, where requests batch by themselves.

The wrong guess was one wake-up per request. There was one per three, probably because one generator sends to all proxies at once.
Generators on separate machines do not, so the gain there may be larger; that was not measured.
