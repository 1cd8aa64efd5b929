# A skipped night made the next baseline negative (W11)

**Found by** a model tester.

**Symptom.** Half of the members skipped a charge that was moved past midnight. The next baseline was -22 kW without any generation.

**Cause.** All moved load was subtracted from the next round 0, which no longer had it.

**Fix.** A statement says whether the home has revised its night, and the next date's round 0 records how many have (`revised_home_count`). Load that is then missing against the previous result is taken to be moved load first, up to those homes' mean power limit each.
That is an estimate: a lower forecast in the same slots looks the same, and a skipped load that was moved *out* of a slot is not seen. Without such homes, nothing changes.
An exact figure needs a masked sum of the carried load, which is a new part under the disclosure rule. Scaling by the share of revised homes is wrong per slot, and giving no baseline would leave every large fleet without one.

**Test.** `BaselinesTest.subtractsNoLoadThatHomesHaveCancelledEvenIfARollingAmendmentFollows`.
