# Waits of 10 s and more with 600 connections

An independent tester (a model) ran 600 connections with transfers among 200 accounts, more than half of them interactive. Without faults, 390
statements took over 10 s, and the longest 26 s. With only one-request transactions, none took over 2.2 s.

Samples of `spate_lock_waits` show queues, not deadlocks. Each transfer locks the lower account first and holds it while it waits for the
higher one, so accounts 0, 1 and 3 had 50 to 230 waiters each. Their holders changed between samples, about 2,500 transactions a second
committed throughout, and no client got a deadlock error.

In some samples the oldest waiter had waited twice the median, as in plain arrival order. In others it had waited up to ten times the median.
By reading, a request joins the queue again when its counter update falls back to a lock, and at each retry by the server; this was not
measured. Ordering a queue by age would shorten that tail. It was not tried. The run with faults, whose longest wait was 77 s, was not analyzed.
