# 0983: A small batch cannot be counted without one of its homes

**Promises.** (a) Totals are exact and readable. (b) A home that is counted at one of its latest plans stays so until it revises. (c) No difference of sums that a party reads has fewer than m = `min_movers` homes, unless it has none.

Let each home have one plan, and let a batch of n < 2m homes add r(h) to each.

**All but home 0 take a committed batch back.** By (b), home 0 keeps r(0). Let a later total count k > 0 of the reversals. It differs from the total with the batch in k homes, and from the one before it in n - k > 0.
By (c) both are at least m, which contradicts n < 2m. So no reversal can be counted.

**Home 0 withdraws from a batch that was opened and subtracted.** By (b), it stays at its first plan. A total with k > 0 of the others differs from the earlier total in k homes, and from that plus the batch's sum in n - k. The contradiction is the same.

Giving up (b) would work in both cases: the ledger would subtract or add the whole sum, and count home 0 at a plan that it has replaced. Commit d394abb3 removed that as a bug.

**Home 0 disconnects after the root has failed.** That root may have read the sum, so again only all n can be counted. The ledger lacks the sum, and home 0 cannot repeat its reply. This is no proof: opening the same masked replies for a second root could work. It was not built.

**Tests**, all expected failures: `RepeatedBatchTest.countsAllButOneHomeThatTakeACommittedBatchBack`, `countsTheRestAfterOneHomeWithdraws`, `RevisedShiftTest.countsTheRestOfABatchAfterItsRootAndAMemberFail`.
