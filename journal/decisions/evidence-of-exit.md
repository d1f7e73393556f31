# Evidence that a witness has exited

Subject: Log, fence and freshness

## Problem

After a crash of everything, no witness can acknowledge a revocation, so the new controller needs evidence of an exit. It accepted
`ECONNREFUSED` and the absence of a pod. A firewall's REJECT rule gives the first, and Kubernetes' pod garbage collector the second, while the
process runs. The 300 ms lease of the log hid this, until one clock error moved every hybrid clock ahead: the simulator then served stale
reads for 59 s, with nothing paused.

## Options

| Evidence | Objection |
|---|---|
| Machine ID, boot ID, PID and start time | Machines from one image share the machine ID, so another boot ID does not show a reboot. Containers have no machine ID and a new PID namespace. Stored clusters have only addresses. |
| A lock on a file in the data directory | The directory is copied between machines, and is read-only on Kubernetes |
| A lease alone: always wait 1.5 s | Automatic in every case, but three suspended virtual machines give a stale read |
| No witnesses by default | A read takes 30 ms instead of 1 ms |
| Take over the address (chosen) | Needs a Spate process on that machine, as every restart has |

The kernel frees a port only when its listener is closed, and mutual TLS shows who answers. So a process with the recorded host name listens on the
old port and dials the old address. No firewall can forge the answer, and it works through NAT and for sets that were stored without a host name.

That leaves machines which never return. A witness that gets SIGTERM records its exit in storage, which covers `kubectl delete` and a planned
migration. A crash followed by the loss of the machines still needs `--witness-timeout`; no evidence can exist there.

## The lease

A clone with the same name and address cannot be told from a reboot. A lease covers it unless the clock stops too. It was first placed in the node, measured from
its last durable slot. Then every later failover would have to wait for it, since a node may still use the old set. In the active
controller's witness it costs one wait of 1.6 s after the election, and only with indirect evidence.
