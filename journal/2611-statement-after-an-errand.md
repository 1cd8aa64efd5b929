# 2611: An errand discarded the stated energy and departure

Found by a model tester.

- **Symptom:** 40 kWh by 05:00 became the described 20 kWh by 07:00 after 45 minutes away from an OCPP charger.
- **Cause:** A long absence dropped the interrupted session.
- **Fix:** The larger of the stated and the described energy is due again, by the earlier end. Keeping the statement as it is would give a car that had asked for 2 kWh only that after a long drive.
- **Test:** `ChargerEventsTest.anErrandKeepsWhatWasStatedUnlessTheDescriptionAsksForMore`, which failed without the fix. One row of `EventRulesTest` had expected the loss.
- **Cost:** The energy from before the errand is planned again.
