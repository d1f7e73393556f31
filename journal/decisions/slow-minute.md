# The slow window a minute into a spike

Subject: Benchmarks and spikes

## Problem

In half of the local spikes the worst 5 s window began at second 56 to 58, also for classes that do not use the hot show. The suspect was the first
expiry of the 60 s log retention: deleted slots, and the stand-in's reclamation after them.

## Method

A spike to 9,000 requests/s over 12,000 connections, with everything on four cores, so that any extra work shows as latency. Each role's CPU time
was sampled every second, and a second run had `GODEBUG=gctrace=1`. Its worst window also began at second 56, in all eight classes.

## Causes

| Cause | Evidence |
|---|---|
| The hot show changes at second 60 | A window is named by its start, so those from 56 to 60 contain that shift. Second 61 was the slowest of the run: 215 ms, against 65 to 106 ms before it. All classes share the nodes and connections. |
| The collector replayed every log | Every 17.5 s the controller and storage used 0.6 cores more for 2 to 3 s. The p99 was 93, 189, 171 and 206 ms in four of those five cycles, against about 60 ms. The third cycle falls shortly before the shift. |
| The proxy's garbage collection | With 12,000 connections a cycle takes 70 to 160 ms of CPU time. One of five cycles coincided with a slow second, so this is not established. |

The retention was a wrong guess: truncation starts a minute after the load, not after the run, and the stand-in's CPU time showed no step.

The collector now replays a log only if its checkpoint lacks a range. In a later run of the same spike, with a limit on storage writes, seconds 50 to 70 had a p99 of 58 to 86 ms.
