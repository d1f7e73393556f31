# A bound portal followed a later search_path

Found by an independent tester (a model).

**Symptom.** Bind, `SET search_path` and Execute inserted into the table of the new path.

**Cause.** Bind contacts no node, and the statement was compiled with the settings of the request that ran it.

**Fix.** A portal keeps the settings of its Bind, including those of an earlier `set_config` of its pipeline. If they have
changed, its step carries that path and time zone, under which the node compiles it and converts its parameters.

**Cost.** A pipeline that executes another statement between a Bind and its Execute takes two requests.

**Test.** `TestTranscripts` in `internal/proxy`, with PostgreSQL's answers in `testdata/portals.txt`.
