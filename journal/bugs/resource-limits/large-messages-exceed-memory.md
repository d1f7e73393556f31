# Large parameters and statements had no memory bound in sum

Found by an independent tester (a model).

**Cause.** A proxy read every message at once, and sent the later requests of open transactions without a credit. It kept the parameters
of an executed portal, and the syntax trees of `PREPARE`, `EXECUTE` and `DECLARE`, without counting them. A node estimated a statement of
one-byte tokens at a third of its memory, and compiled two at a time however large.

**Fix.** A connection reserves the bytes of a message before it reads the body, and those of a syntax tree before it parses. It reserves a
request of 256 KiB or more at its node before it sends that. Older transactions go first, and a lock holder passes a stalled pool. Large
`CopyData` messages are read in parts. A node compiles a statement of over a quarter of its memory alone.

| Peak resident MiB with one node of 256 MiB, one run each | Proxy before | after | Node before | after |
|---|---|---|---|---|
| 200 concurrent parameters of 3 MB | 635 | 204 | 209 | 152 |
| The same in open transactions, with `pg_sleep(1)` | 2,119 | 421 | 450 | 223 |
| 32 concurrent `DECLARE` of 400,000 tokens | 7,190 | 843 | 331 | 235 |

**Rejected.** Reserving as the bytes arrive: partial messages fill the pool, and then one completes at a time. A window per link at the
proxy: it knows neither the node's memory nor the other proxies. Pausing a link: the commit that frees memory is behind the large request.

**Cost.** One round trip per large request. The second load takes 25 s instead of 7 s. Clients that stall within messages [lose their connection](stalled-messages-block-large-requests.md).
What an idle connection retains, such as prepared statements, has [its own bound](idle-connections-exceed-proxy-memory.md).

**Test.** `TestLargeMessagesShareMemoryOfProxy` and `TestLargeRequestsShareMemoryOfNode` in `proxy`,
`TestOversizedReservationsRunOneAtATime` in `base/quota`.
