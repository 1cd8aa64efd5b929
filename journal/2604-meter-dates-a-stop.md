# 2604: A reboot during a network outage planned its energy twice

A model tester's lead (journal 2452).

- **Cause:** A stop after a boot dates from the start of the silence, since no timestamp tells a reboot from a long power loss.
- **Fix:** Each start and stop has a meter reading. The transaction ends at the first time by which its limits allow the metered energy. A reading that is too low only moves that toward the start of the silence, and one above 110% of the allowed energy is ignored.
- **Test:** `ChargerFaultsTest.aRebootDuringANetworkOutagePlansNoMeteredEnergyAgain`, which failed without the fix. Half of `ChargerHistoryTest`'s chargers have a meter.
- **Cost:** A car that draws less than its limit gets the difference planned again. A charger without a meter is as before.

With that, a second find became a deletion. A stop with the reason `Other` that was stamped at a boot three minutes before the connection gave 0 kWh. No stop after a boot is now trusted without the meter, whatever its reason (`aStopThatIsStampedAtBootDatesFromTheSilence`).
