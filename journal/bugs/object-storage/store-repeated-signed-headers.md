# Repeated signed headers multiplied memory before authentication

Suspected by an independent tester (a model), from the code. A request of 32 KiB could name one long header thousands of times.

**Cause.** The canonical request was built from the list as given.

**Fix.** The names must be lowercase and strictly ascending.

**Cost.** None.

**Test.** `TestRepeatedSignedHeaderIsRefusedBeforeHashing`.
