# Describe reported no parameters for DECLARE

Found by an independent tester (a model).

**Symptom.** pgx refused the arguments of a `DECLARE`. `FETCH` and `SHOW` also ignored the row limit of Execute.

**Cause.** The proxy described its own commands without a node.

**Fix.** A node describes the nested query. The rows of commands pass through the portal's row limit.

**Cost.** One request for such a Describe.

**Test.** `TestTranscripts` in `internal/proxy`, with PostgreSQL's answers in `testdata/portals.txt`.
