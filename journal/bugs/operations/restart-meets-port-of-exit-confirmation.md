# A restarted node exited with `address already in use`, because a controller held its port

An independent tester (a model) saw it once in a fault run with `--witness`, whose compute nodes had fixed `--listen` ports. Its supervisor started the node again 0.5 s later. A developer (a model) found the cause.

**Cause.** A controller that is not a witness must know that the previous witnesses or the nodes have exited. It, or an agent or node on that machine, [listens on the old port](../../../docs/internals/reads.md#when-the-witnesses-are-unreachable)
until a connection to that address shows another process: for milliseconds, and at most 1 s. After a crash of all processes, their successors start at that very time, and one that needs the same port exited.
In that run a new controller became active within 0.2 s of the node's last log line. That it held the port then is inferred; no log names the holder.

**Reproduction.** Kill two controllers and a node, start one controller, pause it for 0.8 s as soon as the node's port accepts connections, and start the node. It exited in 3 of 5 attempts, with 0.5.0 too.
Without `--witness` nothing listened on the port.

**Wrong guesses.** The provisioner or an outgoing connection. The local provisioner and the agents start nodes with port 0, and the port was below the ephemeral range.
A provisioned node that does exit during its start is missing from the next list of instances, and the controller starts another after 0.5 s, a delay that doubles up to 30 s.

**Fix.** A compute node, controller or agent retries `--listen` and `--witness-port` for 2 s while the address is in use. The reproduction then passed 5 of 5 times.

**Cost.** A port that another program has is reported 2 s later. A controller that is paused for longer while it holds the port still makes the start fail.

**Test.** `TestStartWaitsForPortThatExitConfirmationHolds` of `cmd/spate`.
