# 2383: An earlier central system's profile overrode the plan

Found by a model tester (O3).

- **Symptom:** A profile of 0 A at stack level 8 blocked every charge.
- **Cause:** The host set level 0 and cleared only its own id.
- **Fix:** Each connection clears both transaction purposes, also on connector 0. A `ChargePointMaxProfile` stays.
- **Test:** `ChargerFaultsTest.foreignTransactionProfilesAreClearedAndTheMaximumStays`.
- **Cost:** Three requests per connection.
