# Reserved plans changed a final next day

**Found by** a model tester of the ledger's fixes, as a lead. On real processes, 160 of 200 homes reserved plans with another night, the next day became final, and an amendment activated the plans.
Those homes' instructions for the final day changed, by up to 563 kW against its total, without a warning.

**Cause.** A submission beside a final next day takes that day's slots from the instruction. Plans that were reserved earlier kept their own, and the amendment's check looked only for load that crosses midnight.
The host then carried the difference over.

**Fix.** A run that freezes the night takes reserved plans only if they have exactly that night. So that a new forecast does not cost a home its revision, the host aligns the waiting plans when the next day becomes final,
if a submission of them would be accepted then. Plans that a round has counted stay in force, as after an upgrade.

| option, reasoned about only | why not |
| --- | --- |
| Only skip | Nearly every revision has a new forecast for the night |
| Skip only switched loads | A forecast would still change the final day |
| Align when the amendment's round arrives | The member has offered the other digest by then |

**Two bugs of the first version**, in 750 new random histories. It cropped longer plans to an instruction that ends at midnight, which erased a candidate's night load. And it checked the night of one candidate and the elapsed slots of another.
The host now aligns only the night, only if no candidate has it, and only if cropping erases no difference. One candidate must pass both checks.

**Tests.** `ReservedNightTest`, of which six cases failed before. `RevisedSetpointsTest.anAmendmentTakesReservedPlansWhoseBatteryMovesInAFinalNight` had never given the next day a result, and now does.

**Cost.** An amendment that is frozen by an unfinished run of the next day skips reserved plans with another night; the next one takes them. So does every amendment, until they are submitted again, if the host crashes between storing that result and aligning them.
