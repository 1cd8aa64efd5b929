# 0509: Plans are compared with the instruction (B5)

**Found.** A model tester of the household interfaces. Plans that all moved a charge into fixed slots got 200, and the charge was erased. First plans
at 10:00 got a recommendation for 02:00.

**Cause.** Candidates were compared only with each other, and first plans with nothing.

**Fix.** `MovedEnergy` compares the nearest candidate with the instruction: energy is moved if the fixed and the other slots change in opposite
directions. Candidates are also compared per deferrable load. First plans on the delivery day continue their own default plan.

**Not chosen.** Requiring equal energy in the fixed slots would refuse every new forecast. Unless the total is unchanged, the check therefore ignores
slots that change by at most the median power. A smaller load that moves together with a new forecast goes unnoticed.

**The price.** An unrelated plan for the whole day is refused if it has less in the morning and more later. Two page tests submitted such plans, and now start
theirs at the current slot.

**Test.** `ElapsedSlotsTest.refusesPlansThatAllMoveEnergyIntoFixedSlots`, `acceptsANewForecastOnBothSidesOfTheCurrentSlot` and
`firstPlansOnTheDeliveryDayGetNoRecommendationForAnElapsedSlot`.
