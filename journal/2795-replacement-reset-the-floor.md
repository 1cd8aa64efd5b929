# 2795: A replacement without a backup reset the privacy floor

- **Found by** a model tester, as a lead.
- **Cause:** a replacement token proposed no floor, so `join` took 32. That leaves a small zone, and also lowers a floor that the member had raised.
- **Fix:** the token proposes the floor that the old device last reported. `join --min-movers` and a backup still take precedence.
- **Test:** `EnrollmentRoutesTest.aReplacementTokenProposesTheFloorOfTheOldDevice`.
- **Cost:** none.
