# Index entries in the shard of their row

Subject: Balancing and autoscaling

## Problem

An ORM indexes every status, timestamp and foreign key. Each such index had its own group, so a hold wrote to nine groups, and on a large cluster
each is a participant with a prepare, a log record and an outcome. The entries of a foreign key that is NULL were all in shard 0 of the parent.

## Options

| Option | Verdict |
|---|---|
| Entries in the row's own partition | A key would need two routes, and a scan would visit every partition of the table. Not built. |
| Maintain these indexes after the commit | A serializable scan would have to wait for all nodes. Not built. |
| Omit NULL entries | `WHERE hold_id IS NULL` would scan the table. Not built. |
| Let the balancer align the groups | A hashed timestamp says nothing about its row's shard |
| The table's group, and the shard of the row's first key element | Chosen |

A range of a growing index was a scan of all shards already, so only a search for one timestamp became dearer: 17 spans in place of one.
Text, timestamps and NULL sort after the IDs of a shard, so a split by size leaves ascending entries with the newest rows.

## Result

Groups that a transaction of the ORM's on-sale writes, counted from the schema. The gain in time was not measured by itself.

| | Before | After |
|---|---|---|
| Hold | 9, and shard 0 of `holds` | 5 |
| Payment | 11 | 6 |
| Release | 6, and shard 0 of `holds` | 3 |

## Limits

- Existing indexes keep their layout until they are created again.
- After a split inside a shard, older rows are apart from their entries.
- The rule needs a growing primary key. If the key starts with a hot parent, all entries would share that parent's shard.
