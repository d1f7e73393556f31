# Renaming an upgraded routine breaks a body without dependencies

Found by an independent tester (a model). e172df4 created `add_fee(price int) RETURN add_fee.price + 1`. After the upgrade and a rename,
every call gets 42P01. e172df4 has the same error.

**Cause.** Earlier versions stored such a body as text, like a quoted one. Decoding recognizes it only by its dependencies, and this one has none. A stored search path
that starts with `pg_catalog` would be a second sign, but a quoted body can have that too.

**Fix.** A rename converts a body to a standard one if it has that search path, uses no object and qualifies an argument. For a quoted body
of that form, the conversion changes no result.

**Test.** `sim.TestRenameKeepsOldBodyWithoutDependencies`.
