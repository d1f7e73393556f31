# Databases, temporary tables and sessions share one catalog

Subject: Catalog and schema

## Problem

Test runners and Prisma's migrations create and drop databases. Reports and migrations use temporary tables. Both depend on
which sessions exist, and only the proxies know that.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| A database | A filtered view of the one catalog, cached per version. A schema names its database. | A catalog per database: every transaction and checkpoint would have to name one. A database ID in each key: index IDs are already unique. |
| A temporary table | An ordinary table in a schema of the session | Rows in the proxy or on one node: a session's statements run on any node, and that node may leave |
| Dropping it | The proxy, at disconnection. After a proxy's crash, a later `CREATE TEMP` drops schemas that are an hour old and that no proxy claims. | A lease per session: periodic writes for an idle connection |
| `pg_stat_activity` and signals | Each proxy keeps one call open to each node, which answers it with a command | Periodic reports: work in proportion to the connections, though nobody asks. Nodes dial proxies: a new listener and its discovery. |

## Cost

Creating a temporary table is a schema change that reaches every node, and its rows are logged. It suits a migration or a report,
but not a checkout.
