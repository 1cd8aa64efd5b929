# 0527: Revised plans keep a frozen night

**Found.** A model tester of the core. An amendment moved the night load of homes with reserved plans although the next day was final, and the homes
did not follow.

**Cause.** `findIndexBefore` compared only the first frozen slots.

**Fix.** It uses the same fixed load and chooser as the instruction.

**Test.** `InstructionFinderTest`.
