# `spate dev` on a deployed machine destroyed commits

Found by an independent tester (a model). The command refused within a second, but after the real storage node restarted, log slots were lost on all three machines.

**Cause.** `dev` took the deployment's store for its own and started the one local replica with two empty ones. They committed in a new term, and that replica later overwrote the real ones.

**Fix.** `dev` refuses, before it changes anything, a directory with fewer than two replicas or with an endpoint off loopback. Independently, two empty directories do not join a single replica; see [the store ID](../object-storage/store-foreign-disk-overwrites-replicas.md).

**Rejected.** The check in `dev` alone: the same three processes can be started by hand.

**Cost.** `dev` does not start after two of its three replica directories are deleted.

**Test.** `TestStartRefusesOneMachineOfADeployment`, `TestTwoEmptyDisksJoinOnlyATrustedReplica`.
