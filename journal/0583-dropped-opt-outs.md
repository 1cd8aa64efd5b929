# The page dropped opt-outs for other days

**Found by** a model tester of the clients, in Chromium. At an offline host, the household opted out of four days in a row. The page showed no error, and the second and third day still took part.

**Cause.** The page kept one pending request and one queue for all days. The first request waited 10 s for its receipt, and each later choice superseded the queued one, whatever its date.

**Fix.** Each home and date has its own request and queue. A request that fails after the household has left its day is named among the warnings.

**Test.** `HouseholdWordingIT.slowOptOutNeitherDropsOtherDaysNorFailsUnnoticed`. **Cost:** none measured.
