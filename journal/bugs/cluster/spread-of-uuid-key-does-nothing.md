# `--spread` of a uuid key spread an empty range

Found by an independent tester (a model). The command succeeded, and all rows stayed on one node. The same held for `numeric`, `date` and other types.

**Cause.** The quoted text was taken as the encoded key element, and only its kind was checked.

**Fix.** After a table's name, each value is parsed and encoded by its column's type. Types that are not built in, such as enums, are refused. A route with a group number stays as it is.

**Cost.** An encoded element of such a type now needs the group's number in place of the table's name.

**Test.** `admin.TestKeyPrefixIsParsedByTypeOfColumn`.
