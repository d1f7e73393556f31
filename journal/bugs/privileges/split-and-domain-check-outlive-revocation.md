# An open transaction split a table, or ran a domain's routine, after losing that privilege

An independent tester (a model) suspected both by reading, and a developer (a model) reproduced them. After `REVOKE owners FROM clerk`, an open transaction of `clerk` still ran `spate_split`.
A transaction that had evaluated a domain check, whose routine it could execute only through a membership, wrote and committed after the revocation.

**Cause.** Both checks happen at run time, and did not declare the memberships that they read. A split is no write, so its transaction was validated only at its snapshot.

**Fix.** They declare them. `spate_split` also declares the table, and requires the latest catalog before it splits.

**Cost.** None.

**Test.** `proxy.TestOpenTransactionDoesNotSplitAfterLosingOwnership`, `sql.TestRuntimeChecksDeclareTheirObjects`.
