# Lock waiters block large messages sooner on a small proxy

Found by an independent tester (a model). Open. With `GOMEMLIMIT=225MiB` and 40 lock waiters of 2 MB, an unrelated statement of 900 kB got 53200 after 30 s. dab598b served it.

**Cause.** [The bound on messages follows the proxy's memory](large-parameters-get-53200-instead-of-waiting.md), so
[lock waiters](lock-waiters-block-unrelated-large-messages.md) reach it sooner. The headroom for smaller messages shrinks too, to messages of about 256 KiB.

**Why it stays.** The constant bound let such a proxy take 303 to 498 MiB, which ends it in a container of 256 MiB. No other bound was tried.

**Test.** `TestKnownBugLockWaitersWithOwnWaitersBlockTheirHolder` shows the same wait.
