# E8: a meaningless bound, a merged warning and a lost sign-in

**Found by** a model tester of the pages, in Chromium.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| After an unmeetable cap, the dashboard drew a bound of -179 kW for homes that only consume | The bound covers the totals that meet the limits. With none, any number is a bound, and the limit's growing weight drives it down | The dashboard and the report show no bound while a limit is not met. Clamping at 0 would be wrong for homes that export | `AmendmentFiguresIT` |
| A warning merged the slots of an upper and a lower limit | One set of slots for both | One warning per side, as for grid nodes | `AmendmentFiguresIT` |
| A first sign-in that timed out used up the letter's token | The host records the use before it responds | The page stores a random `Idempotency-Key` first. The host keeps its hash, and repeats the response for that key only. A grace period for any client would let the operator sign in unnoticed | `HouseholdSetupIT`, `SignInRouteTest` |

`lower_bound_watts` in the API is unchanged by this fix. **Cost:** none measured.
