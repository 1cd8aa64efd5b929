# 0791: A revision that only moved a load was never counted

**Found by** a model tester of the core.

**How it showed.** 240 homes moved their default charge from the evening to noon. After two amendments all were estimates, and the total had 161 kW where the instructions had 815 kW.

**Cause.** A batch needed `min_movers` changes of energy, so that its energy hides each home's. A batch without any change of energy needs no such protection.

**Fix.** An offer states that it moves a load, and `min_movers` such offers are a batch if it has no other member. Holders check a third masked count. An id has a field for the load alone,
so a load that moves back hides nobody, even with another cost. After a restore, such a batch is treated like any other. The traits needed a second byte, which old data lacks.

Counting any change of load at the holders would have been shorter, but they would no longer have checked the energy.

**Cost.** Fewer than `min_movers` changes of energy still wait. The reply's length is unchanged.

**Tests.** `SubtractionTest.movedLoadsHideNoChangeOfEnergy`, `movedLoadsThatAreTakenBackHideNoOther`.
