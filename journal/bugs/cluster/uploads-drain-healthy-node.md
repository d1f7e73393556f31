# Large parameters over a slow proxy uplink got healthy nodes drained

Found by an independent tester (a model). One client inserted 3 MB values through a proxy with an uplink of 50 Mbit/s. The table's node was drained after 13 to 21 s, and the next owner 30 s later. No data was lost.

**Cause.** A regression from `9f17c5f1`, the [rule for loss only to proxies](lossy-peer-links-seal-healthy-node.md). A ping waits behind the proxy's own request on the same connection, so each upload of about 0.3 s counted as a delay.
The idle links had none, which the rule took as proof that the node was at fault. The wrong guess was that only loss or overload delays one path repeatedly.

**Fix.** The commit is undone, with the proxy's pings of idle links for 5 s. Ignoring a ping behind a large write was considered and not built: it would also have to cover large replies, many medium requests and transfers between nodes,
and each case that it missed would drain healthy nodes one after another.

**Cost.** A node that loses packets only to proxies is replaced late or never, as in 0.5.0.

**Test.** `liveness.TestLargeUploadsToOneNodeReplaceNoNode`.
