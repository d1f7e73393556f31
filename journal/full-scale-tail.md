# The tail at 400,000 requests/s

## Questions

One machine with 32 cores carries the spike to 100,000 requests/s, with worst windows of 93 to 318 ms. At 400,000/s the servers and generators alone need 110 cores.
There `f32a0160` had worst windows of 1.3 to 2.0 s, and no local run has reproduced them: the hot show is a quarter as large, and loopback has no round trip or packet cost.

1. What do the slow requests wait for at that rate: in the ramp, at a hot shift, and in between? Requests now record their time by cause.
2. Does the loss of a zone at the peak still collapse the cluster? The local reproduction never showed the 46 s outage, so its passing proves little.

The smallest cluster for that rate has 53 machines and 384 cores: the last run left 40% of its compute and client machines idle, and 68% of its storage machines, which are now 18 in place of 21.
One spike answers each question.
