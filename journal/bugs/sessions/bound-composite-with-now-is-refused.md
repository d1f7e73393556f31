# A bound composite with the field `now` gave 0A000

Found by an independent tester (a model). A transaction bound `(1,now)` to a composite parameter, ran another statement, and executed the portal. It got 0A000, although no type had changed.

**Cause.** d36c29d7, the fix of [bound enum parameters](bound-enum-parameter-follows-renamed-label.md), detected a changed type by comparing the values that Bind and Execute had parsed. `now` differs between them.

**Fix.** 01296a47 compares the fields and labels of the type.

**Cost.** None beyond that entry's.

**Test.** The cases with `(held,now)` in `proxy.TestBoundParameterDoesNotFollowChangeOfItsType`.
