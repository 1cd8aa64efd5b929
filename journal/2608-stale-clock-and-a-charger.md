# 2608: A host that booted with a stale clock gave a car 0 kWh

Found by a model tester.

- **Cause:** The transaction after a power cut was recorded at the stale time, so the hours that the correction skipped counted as charging.
- **Fix:** If a clock that the ledger has not confirmed jumps ahead after a boot or a start of the charger, the skipped time has no transaction once the ledger confirms the time. A first version applied each step at once, and `DeviceNightIT`, whose host has no ledger, got 65.7 of 44 kWh.
- **Test:** `ChargerEventsTest.theTimeThatAStaleClockSkipsIsNotDelivered`, which failed without the fix. The seeded histories have no stale clock.
- **Cost:** A host that is killed before the correction still has the stale record.
