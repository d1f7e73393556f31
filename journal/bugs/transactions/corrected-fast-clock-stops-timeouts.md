# After a fast clock was corrected, timeouts in timestamps never elapsed

An independent tester (a model) suspected it from reading, and the simulator reproduced it: one node's clock was a day ahead for one commit.
`CREATE INDEX` then waited for an idle writer without end, instead of 5 s. By the same cause no superseded version or dropped index could be collected, and no read lease granted, for that day.

**Cause.** Every node had observed the future timestamp. Until the wall clock reached it, the hybrid clock advanced by 1 ns per call, so no age that is a difference of timestamps grew.

**Fix.** A clock that leads its wall clock by over 1 s advances at half the rate of that wall clock, without its steps. Ages take twice as long while the lead lasts, and the lead still shrinks.

**Rejected.** Measuring each age on the monotonic clock: the retention horizon must be a timestamp. The full rate: the lead would never end. Adding the time since the last call:
nodes that exchange timestamps would add up their advances. Counting the wall clock's steps: the correction of a slow clock would push the cluster ahead.

**Failed attempt.** The first fix used the monotonic clock, which the simulator cannot stop. `TestSuspendedWitnessesPermitStaleRead` failed, because its suspended node's timestamps went on; the fault of a stopped clock had become weaker.
Three witness tests also used this very bug to keep leases from expiring, and two of them would have gone on passing with less meaning. They now stop the nodes' clocks, and the controller's clock only relays.

**Cost.** A lead lasts twice as long. During it, `--at` still compares its instant with timestamps that are ahead of real time.

**Test.** `sim.TestTimeoutsElapseAfterFastClockIsCorrected`, `hlc.TestLeadOverTheWallClockShrinksWhileTimestampsAdvance`.
