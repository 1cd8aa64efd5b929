# 2384: Plans had less power than the charger can apply

Found by a model tester (O4).

- **Symptom:** A run counted 1,559 W, and the three-phase charger got 6 A, which is 4,140 W.
- **Cause:** The planner knew only the car's lowest power.
- **Fix:** The host raises `min_power_watts` to the charger's, in a new description and in a stored one. A car whose highest power is lower gets a warning.
- **Test:** `ChargerFaultsTest.aCarsLowestPowerIsRaisedToTheChargers`.
- **Cost:** The stored description differs from the submitted one, and stays so if the charger is removed.
