# After a reset of one end of a connection, an aborted transaction kept its locks for 15 s

Found by an independent tester (a model). A firewall reset only the coordinator's end of its connection to a participant. The client got `40001` and rolled back, but an update of its row on that node waited for 15 s.

**Cause.** The coordinator's abort goes only to the closed connection, and a participant ends when its own end closes. It sends nothing on an idle connection, so only Go's default TCP keepalive of 15 s found the reset.
The transactions of a proxy's link had the same wait, bounded at 8 to 10 s by the node's timeout for the proxy's pings.

**Fix.** Accepted connections between processes send a TCP keepalive after 1 s without traffic, and the other machine answers it with a reset.

**Rejected.** A ping from the participant: any frame counts as a response of its sender, so it would hide a one-way cut from the coordinator. Closing earlier connections at a new one: a node has a spare connection, and need not dial again.

**Cost.** Two packets a second for each idle connection. One whose peer stays unreachable closes after 128 s instead of 150 s.

**Test.** `rpc.TestAcceptedConnectionNoticesLostReset`.
