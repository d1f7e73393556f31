# The identity of a cluster

Subject: Architecture and protocols

## Problem

A copy of a cluster's objects names the original's controller and nodes. With the same credentials, the copy's proxy followed them, and a
`DELETE` on staging removed production's rows. Two data directories on one prefix sealed each other's nodes. With `cluster/state` deleted,
`spate init` created a new cluster, whose collector deleted the old files.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where the ID is stored | In the root object, beside the deltas | In the state: every delta repeats the state's scalar fields |
| Where it is checked | As the application protocol of the TLS handshake, so both ends refuse | In the greeting: only the dialler checks that, and the ID would pass through every constructor |
| A copy at another prefix | The root holds `s3://bucket/prefix` | Endpoints too: they change legitimately, and `spate dev` picks new ones at each start |
| A copy on other servers with the same name | A starting process has the controller write a nonce, and looks for it in its own store | A check in every term: two more storage rounds in each controller failover |
| That copy, when the original starts later at the recorded address | The controller greets with a random number of its term | |
| Who upgrades a cluster without an identity | A controller or `spate dev`; other roles wait | Any process: one new proxy would make the state unreadable for a running earlier version |

Compute nodes that a provisioner starts skip the nonce, which saves three storage rounds during a ramp.

## What remains

A copy with the same name, taken from a running cluster, is not detected if the original's controller is unreachable when a process starts and
returns in the same term. `--adopt` cannot see a running cluster that has other credentials; its controllers stop updating the state at their
next read.

The nonce was later replaced by a check of each connection: [copy-reaches-original-cluster](../bugs/operations/copy-reaches-original-cluster.md).
