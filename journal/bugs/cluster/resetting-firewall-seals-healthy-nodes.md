# Resets at the controller sealed every node

A known limit, reproduced by an independent tester (a model). A firewall reset the controller's connections for 2 s, and each refused dial counted as an exit.

A refusal counts only if it is repeated after evidence that the controller's own network works: heartbeats from most nodes, or a report of
the same node by most proxies, one of them on another machine. A node at the controller's own address needs no evidence. Otherwise the rules for silence apply.
Evidence alone was not enough: when the firewall opens, the first nodes to return would confirm the refusal of the last.

The seal of an exited node on another machine starts 25 to 150 ms later. If most nodes exit and no proxy on another machine reports them, it takes 1.5 s, or 2.5 s in a new term.

Test: `TestFirewallAtAllControllersSealsNobody`.
