# Faults on separate machines

Subject: Testing

Three storage machines, one with both controllers, four with agents, and clients with their own proxies. The on-sale and the
list-append workload ran at once, beside a loop of moves, splits, merges, scaling and schema changes. The on-sale was checked
after killing every compute node.

A fault began 3 to 10 s after the previous one ended: two-way and one-way cuts of a compute or storage machine; cuts between a
compute machine and the controllers, the proxies, storage or other compute machines; power loss, which drops unsynced writes, on
one or all storage machines, one or all compute machines, or the controllers; 15 s pauses; clock jumps of 3 minutes.

| Commit | Length, of which with faults | Faults | Seals, moves | On-sale requests | List-append transactions | Violations, 40003, dropped connections |
|---|---|---|---|---|---|---|
| `9c24545` | 915 s, 480 s | 46 | 71, 2,161 | 4,572,552 | 284,155 | 0, 0, 0 |
| `05f1799` | 930 s, 780 s | 65 | 119, 3,223 | 1,858,103 | 141,825 | 0, 0, 0 |

The longest outages were 7.1 and 8.3 s. These runs include faults that stop the whole cluster, such as power loss on all storage
or all compute machines, and their outages were not attributed one by one. In the second run 0.3% of the on-sale requests were
never sent, because the generator's queue timed out. The faults of one run did not overlap each other; the simulator and the fault
runner cover overlaps.
