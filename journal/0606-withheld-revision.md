# 0606: A site that withheld its revision stayed selected

**Found by** a model tester of the core.

**How it showed.** A site without consent to exposure revised from 20 to 40 kW. An amendment reported 8 of 8 `selected` and a peak of 27 kW for instructions of 47 kW.

**Cause.** A member refused for withheld plans only if it had not joined. Otherwise it went on choosing among its replaced plans.

**Fix.** It refuses in both cases. It stays counted at its last token, is listed as `incompatible`, and the run's warning names exposure.

**Test.** `ClaimCoverageTest.aSiteThatWithholdsItsRevisionIsNotSelected` fails at 25b67d8.
