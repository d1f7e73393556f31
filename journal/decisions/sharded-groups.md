# Keys that only grow are sharded

Subject: Balancing and autoscaling

## Problem

In the schema that an ORM generates, every table has a serial `id`, and indexes on `created_at` and `status`. Each insertion goes
to the end of such an index, and no range split divides an end. Groups were also chosen by column name, so all tables with a key
called `id` shared one group: with four nodes, one received every request.

## Options

| Option | Why not |
|---|---|
| Distant ranges of sequence values per node | IDs are no longer in order of time, or increasing within a session. Does nothing for timestamps. |
| Bit-reversed or hashed keys | No range scan: `ORDER BY id LIMIT` and an expiry sweep would read the table |
| A hidden shard column at the start of the key | Every decoder, access path, reduction and routing hint counts key elements |
| The shard in the group ID | Chosen |

With the shard in the group ID, tuples are unchanged. Five functions that build keys set it, and one scanner merges the shards. The
ID also holds the rule, so the proxy, which has no catalog, still routes `WHERE id = $1`. An index on a foreign key joins the parent's
group and so the parent row's shard.

## Details, and what each is for

These are counts of calls, not timings.

| Choice | Without it |
|---|---|
| Integers below 65,536 stay in shard 0, and one probe shows that the other shards are empty | A scan of a ten-row table makes 17 calls in place of 2 |
| Runs of 256 integers go to the shards in turn | `id BETWEEN x AND x + 99` makes 16 calls in place of 1 or 2, and the tickets of one order reach several nodes |
| 16 shards | With 64, each sweep by timestamp makes 64 calls in series. At 400,000 insertions/s a shard takes 25,000/s. |
| Columns with few values may precede the growing one | An index on `status` is `(status, id)`, which has one hot end per status |

The last rule goes partly by column name, because Django and Rails declare a status as a plain string or integer. A wrong
guess costs scans, never results.

Sharding slows a bulk load in key order. `COPY` of a million rows took 2.3 and 3.0 s with a serial key, and 1.3 and 1.8 s with a plain
`bigint` key (two nodes on two cores of a busy machine).

Not covered: an ID that the application generates in order, and an index on the foreign key of one hot parent, whose end stays
with that parent's row.
