# 2158: A register as other load (T3)

**Found by** a model tester. `--other-load` stored a meter's register: 18.4 MW on a 250 kW transformer.

**Cause.** Only plans and readings tested for registers.

**Fix.** `MeterRegisters` has the header test and the one-way test for plans and other load. The header test also applies beside a cost row. `--other-load-column` overrides only the one-way test, since a rising load is possible.

**Test.** `NodeCurveOptionsTest.refusesAnAmbiguousFile`, `MeterColumnsTest.refusesARegisterBesideACostRow`.
