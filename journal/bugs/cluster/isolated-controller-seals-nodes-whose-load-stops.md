# A controller that had lost most nodes sealed them if their load stopped

Found by an independent tester (a model). Under load, two of three nodes were sealed 1.5 s after a cut, although their logs grew.

The probe of a silent node looked 0.2 s ahead at the slot rate from before the cut. A node that loses its clients writes only a sentinel's empty
slots, and did not reach that slot in time.

If that slot is absent, a controller that has lost most nodes bisects for the end of each sentinel's log, one step per probe. Only a slot that was
absent and then appears counts as growth. A shorter distance was rejected: it takes the last slots of a dead node for growth, and delays its seal.

It adds no request. Nodes that are cut off under load wait for the proxies' reports, as idle ones do. The search takes about ten probes at 1,000
slots per second, so it can end after the seal if storage needs much more than 0.1 s for each.

Test: `TestIsolatedControllerDetectsLogGrowthAfterSlotRateDrops`.
