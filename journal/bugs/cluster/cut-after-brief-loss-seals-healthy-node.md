# A cut just after another node's interruption sealed both nodes

Found by an independent tester (a model). One of four nodes lost its peers for 1 s. When a second was cut off 1.5 s later, both were sealed.

**Cause.** A regression from the [history of delayed paths](lossy-peer-links-seal-healthy-node.md). One interruption makes a node an outlier for about 4 s,
and any outlier ranked above a node with more broken paths. Slow heartbeats and repeated log stalls make outliers too, with the same effect.

**Fix.** The number of broken paths ranks first, unless each of them leads to a worse outlier. A healthy node whose paths to two lossy nodes are broken therefore still ranks last.

**Cost.** A healthy node with broken paths to two lossy nodes ranks first while only one of them is an outlier yet. With two lossy nodes of four, none of 60 seeds sealed a healthy one.

**Test.** `sim.TestCutAfterInterruptionOfAnotherNodeSealsOnlyCutNode`, which failed with each of 60 seeds before.
