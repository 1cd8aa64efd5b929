# 0909: A request that waited for a stalled disk repeated a load

**Found.** A model tester of the clients. An opt-out's sync stalled while the selected charge ran, and the default plan then charged again.

**Cause.** A request was checked against the elapsed slots before its write, and took effect after it.

**Fix.** If a slot has ended during the sync, `PlanStore` deletes the segment before it is visible, and applies the request again. It may then be refused. After three attempts the status is 507.

**Not chosen.** A correction after the write would serve the wrong plan meanwhile, and could not refuse a revision.

**Cost.** Three more fsyncs for a request that spans the end of a slot.

**Test.** `DiskErrorTest.aRequestThatWaitsForAStalledSyncRepeatsNoLoad`.
