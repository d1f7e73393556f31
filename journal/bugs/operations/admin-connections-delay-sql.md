# Admin requests delayed the SQL of their proxy

A known limit, reproduced by an independent tester (a model). 2,000 connections that polled `/metrics` raised the p90 of `SELECT 1` from 3 to over 180 ms, because all their
goroutines were runnable at once.

The admin and monitor ports run four requests at a time. Others queue, and get 503 after 3 s. A request stops counting after 50 ms, so those that wait for a controller
do not block a liveness probe. A limit on connections was rejected, because idle ones would lock out that probe.

That let only 80 slow commands start in a second, and refused the rest of a burst, as [the review of changed tests](../../decisions/review-of-changed-tests.md) found. An authenticated
command only waits for the controller, so it stops counting at once. Thousands of them at one moment can still delay SQL briefly.

Tests: `TestConcurrentRequestsAreLimited`, `TestConcurrentAdminCommandsAreNotRefused`.
