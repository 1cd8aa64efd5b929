# 2613: An undelivered extra charge never expired

Found by a model tester.

- **Symptom:** A car that arrived two days after `charge_now` charged at once, and a boiler started at 03:01.
- **Cause:** Any later loss restarted an extra charge that had ended.
- **Fix:** An arrival drops it. Otherwise it restarts for a day after its end, and an appliance's only within a window.
- **Test:** `ChargerEventsTest.anArrivalDropsAnExtraChargeThatHasEnded` and `MissedRunsTest.anExtraRunIsMadeUpOnlyWithinTheWindow`, which failed without the fix.
- **Cost:** An extra charge that expires has no shortfall.
