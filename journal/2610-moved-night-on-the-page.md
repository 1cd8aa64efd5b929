# 2610: The page called a moved night charge usual

Found by a model tester.

- **Cause:** The page compares the instruction with the default plan, and both include the previous date's night.
- **Fix:** The day has `moved_night`, and the page says so instead of "as usual".
- **Test:** `HouseholdWordingIT.aNightChargeThatThePreviousDayHasMovedIsNotUsual`.
- **Cost:** One more derivation of the previous date per poll of the page.
