# An amendment of a result of 0a661ae revealed a shift

**Found by** a model tester of the operator's tools. Eleven of twelve homes returned to their default plans, and the total minus round 0 was the twelfth's shift.

**Cause.** Such a result has no sketches, so the guard did not know round 0.

**Fix.** Each total has an exact count of the homes away from their default plans. The root reveals no new shifts with 1 to `min_movers` - 1 of them in a zone.
The other rounds of that result stay unknown to the guard. **Test:** `WorkingTotalsTest`.
