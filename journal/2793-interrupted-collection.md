# 2793: An interrupted collection waited for the next collection day

- **Found by** a model tester, by reading.
- **Cause:** a delivery run becomes final after a ledger outage with whatever it had, and the schedule took it as done.
- **Fix:** a run that became final over a minute after its cutoff is repeated. An outage that ends earlier, or one of the gateways alone, still waits for the next collection day: repeating every run with unreached homes would have no end.
- **Test:** `DeliveryRoutesTest.theScheduleRepeatsARunDuringWhichTheLedgerWasDown`.
- **Cost:** one more delivery run per such outage.
