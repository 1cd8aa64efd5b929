# 0911: One unreadable day failed the list of days

**Found.** A model tester of the clients, by reading. `GET days` gave 503, and the household's page needs that response.

**Cause.** The list reads every stored date, and passed on the first error.

**Fix.** It omits such a date. The date's own routes still give 503, and `/health` reports a plan file. There is no other cost.

**Test.** `DiskErrorTest.theListOfDaysOmitsAnUnreadableOne`.
