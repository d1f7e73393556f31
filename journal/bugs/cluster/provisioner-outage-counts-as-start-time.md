# An outage of the provisioner counted as the start time of a node

A lead from a review (a model), confirmed by the test. The controller measures a start only after it has listed the instances. If the agents or the API server did not
answer for 50 s meanwhile, the start time became 50 s: a hung instance then got its substitute after 105 s, and the autoscaler extended trends over 53 s.

An instance that is starting while a listing fails, or takes over 5 s, is no longer measured. It costs nothing. A start that is slow for another reason, such as an outage of storage, still counts.

Test: `TestProvisionerOutageDoesNotCountAsStartTime`.
