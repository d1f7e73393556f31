# A rolling upgrade corrupts an index

Found by an independent tester (a model). After one node of a 571fcb9 cluster was restarted on e172df4, old nodes failed to read integer numerics, and
wrote the entries of a colocated index to other shards.

## Cause

The formats changed while the protocol version stayed 1, so the builds connected. Only the dialler compared versions, and a mismatch looked like an
unreachable peer: a new controller would have taken over a running cluster.

## Fix

The protocol version is 2 and part of the TLS application protocol, so both ends refuse. Both also offer the name without a version, which tells
another version of this cluster from another cluster. The root object records its writer's version. While that is older, a starting process dials every
recorded process, and exits with the upgrade step if one answers. If none does, a controller records the new version, which earlier builds cannot read, and
other roles wait for it. An earlier process that was merely unreachable is fenced like any failed node.

Rejected: negotiating formats for rolling upgrades. Every later fix would need code for older peers.

Cost: the upgrade from e172df4 is a full stop. `TestUpgradeNeedsEveryEarlierProcessStopped` shows it.
