# A stalled provisioner blocked drains

Found by an independent tester (a model). While the Kubernetes API did not answer, a node that got SIGTERM kept its partitions until it exited. One loop both called the
provisioner, for up to 30 s, and started and ended drains.

Drains have their own loop, which never calls the provisioner. It costs nothing.

Test: `TestLeavingNodeIsDrainedWhileProvisionerHangs`.
