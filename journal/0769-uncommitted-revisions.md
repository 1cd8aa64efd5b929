# 0769: A run that ended at convergence described its working total

**Found by** a model tester of the core.

**How it showed.** 60 of 240 homes opted out during the search, so no later round committed. The run was `optimal` at a gap of 0.12% and 184 kW, for instructions of 313 kW.
Homes that had withdrawn their committed candidate were listed as `selected`.

**Cause.** Members compare their plans with the working tokens, which had the revisions. A run with a cutoff reloads the committed tokens when it idles. One that ends at convergence did not.

**Fix.** If plans have changed since the last round with the working shifts, the root reloads and holds one awaited roll call before it finishes. It does not search again, since the same moves would be approved and dropped without end.
Such a run is not `optimal`, and has no bound if the new bound exceeds the round's peak.

**Test.** `ClaimCoverageTest.aRunThatEndsAtConvergenceReportsTheRevisionsThatItHasNotCommitted` failed on the statuses without the fix. Its run was not `optimal` before either, so only the tester's script shows that part and the withdrawn bound.

**Cost.** One roll call of up to 8 s in such a run. A home that only restarts after the last such round also turns `optimal` into `stalled`.

**Scripts.** One holds. The other now gets `stalled`, but also objects to any gap beside an estimate, which 0762 makes wrong: its bound of 136 kW is true for instructions of 301 kW.
