# 2157: Headers need known words (T2, T6)

**Found by** a model tester. A column named `Produced` or `Returned` was stored as consumption or dropped, a forecast named `pv_estimate` as load, and a limit named `Imax` as kW.

**Cause.** Each check was a list of harmful words, which every round has extended and none completed.

**Fix.** `HeaderWords` lists the harmless words instead. Readings with another word, or beside another nonzero flow, need `sign-convention`. Other load and a limit without a unit need their `--*-column` option, and a forecast another header. The cost is a refusal for harmless headers such as `school`.

**Test.** `ReadingsFileTest`, `NodeCurveOptionsTest` and `PlannerFilesTest`.

**Its tester** found five gaps: a forecast's title and label cells were not read; `1-1:2.29.0` and `P-` passed as harmless; `total` beside `total returned` counted as the net load; three hourly rows at a file's end had only two spacings; and an incomplete repeated hour refused other dates of a month's file. Each is fixed, and is a case of those tests.
