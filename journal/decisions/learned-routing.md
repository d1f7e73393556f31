# Learned routing

Subject: Proxy

## Problem

A transaction should run on the owner of its keys, and the proxy has no catalog. The main workload calls
PL/pgSQL functions, whose first key only the function body determines.

## Options

| Option | Why not |
|---|---|
| Analyse SQL in the proxy | Needs the catalog and the planner there, and data flow through functions |
| Always let a node redirect | With n nodes, (n-1)/n of the requests take two hops and start twice |
| Learn from executions | Chosen |

A node returns the home route of a sampled transaction. The proxy compares its elements with the key
encoding of each parameter, and keeps the last 16 observations. Statements without parameters are grouped by
their text without literals, and the literals serve as parameters.

The first design intersected the candidates of all executions. One call that takes another path through a
function would empty that set, and so would a table that is created again. Each element is therefore chosen
by a majority of three quarters, and a wrong prediction triggers further samples.

## Result

`spate bench onsale --rate 5000 --partitions 24` on three nodes: 149 redirects in the first 8,099 requests,
and none in the next 20,196. The hints were the expected ones, such as show and section for `hold_seats`.

Not learned: keys computed from a parameter, array elements, enum parameters, and literals of types other
than integer and text. Those statements are redirected.
