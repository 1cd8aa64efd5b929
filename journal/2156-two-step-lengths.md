# 2156: A meter export with two step lengths (T1)

**Found by** a model tester. An export that changed from 60 to 15 minutes was stored at four times the power.

**Cause.** Readings may lack rows, so the shortest spacing was the step, and each hourly row a quarter hour before a gap. Requiring `cumulative=false` for energies made the tester's script pass, but only postponed the error.

**Fix.** Three equal longer spacings in a row are refused, with two remedies. Two still count as gaps.

**Test.** `ReadingsFileTest.refusesAChangeOfTheStepLength`.
