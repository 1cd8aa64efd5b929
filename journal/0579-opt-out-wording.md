# E5: the page claimed the default plan after a late opt-out

**Found by** a model tester of the pages, in Chromium. After an opt-out whose moved load had already run, or of a night charge on which
the next day's final result counts, the instruction kept the moved plan. The page said "you follow your default plan. Use power as usual".

**Cause.** Three sentences were derived from `opted_out` alone.

**Fix.** `keepsMovedPlan` derives them from the served instruction. `instruction.default` alone is not enough: it stays true when the
default plan's slots after midnight are overwritten by a fixed night charge. So the page also compares the values of the slots that have not elapsed.
The sentence before an opt-out states the same condition.

**Test.** `HouseholdWordingIT.optOutOfAFixedNightChargeDoesNotClaimTheDefaultPlan`. **Cost:** none measured.
