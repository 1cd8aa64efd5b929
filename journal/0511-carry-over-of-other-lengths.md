# 0511: The carry-over survives another length and a lost disk (B7)

**Found.** A model tester of the household interfaces. A longer revision gave 0 kWh for 7.2, and a shorter one 14.4. The same plans did not restore a
selection with a carry-over.

**Cause.** Slots that only one of two instructions had were taken as unchanged. A digest covers the carry-over, which the lost disk held.

**Fix.** In such slots the deferrable loads come or go, and the base load stays. `VersionRestorer` tries each possible carry-over and alignment, and
takes the one with the counted digest.

**A wrong guess.** The first version always added the loads of a longer revision. `MqttIT` showed that the next day's plans can already have their power.

**Limit.** Without setpoints, a load that all candidates have in the same slots cannot be told from base load, so a shorter revision leaves it.

**Test.** `RevisedPlansTest.aLongerRevisionAddsItsNightChargeToTheNextDay`, `aShorterRevisionRemovesTheNightChargeFromTheNextDay` and
`theSamePlansRestoreASelectionWithACarryOver`.
