# 2163: A setpoint column in lower case controlled no device

**Found by** a model tester. With the column `p_deferrable0`, the plan had a charge and the described car got 0 W.

**Cause.** Columns matched in any case but kept their spelling, and devices look their setpoint up exactly.

**Fix.** An EMHASS column gets EMHASS's own spelling. A JSON payload keeps its keys, because its sender reads them back.

**Test.** `PlannerFilesTest.aSetpointColumnHasEmhassSpellingInAnyCase`.
