# 1125: Three leads about the household's page

**Found.** Model testers of the clients and the operator's tools, by reading.

| lead | result |
| --- | --- |
| An opt-out right after switching homes applies to the previous one | Reproduced in the browser. The request took the home from the last overview, and now takes the chosen one |
| After a lost disk, "Confirmed" has the time of the new fetch | `confirmed_at` is when the ledger answered this host, as the API says, also after downtime. The page presented it as the time of the cooperative's decision, and now says when the host received the result |
| After a change of billed energy, `homes` says `selected` while the home's selection is 404 | No bug. The final run's statuses are fixed, and it does count the old device's plan. An amendment lists the home as `offline`, the 404 names the cause, and the new device has an instruction |

**Not chosen.** Sending the time of the final entry would need a field in the wire format and in each stored round.

**Test.** `HouseholdWordingIT.optOutRightAfterSwitchingHomesAppliesToTheChosenOne` and `optOutAfterALostDiskIsShownAsAwaitingThePlans`.
