# Routines of 0.5.0 that named a user's type `money` failed after the upgrade

Found by an independent tester (a model). A quoted body named a domain `money` or a table `line`. After the upgrade each call gave 0A000, and so did each `INSERT` into a table with such a trigger. The log was silent.

**Cause.** d36c29d7 [refused the bare name of a type that PostgreSQL has and Spate lacks](../queries/user-function-replaces-unimplemented-builtin.md). Among quoted bodies it exempted only those under an index or a generated column.

**Fix.** 01296a47 undid that refusal. Such a type is printed with its schema.

**Cost.** The bare name means the user's type, and in PostgreSQL the built-in one. The reference states that.

**Test.** `sql.TestUserTypeReplacesUnimplementedTypeAndIsPrintedWithSchema`.
