# 3111: A removed home was erased before it joined again

- **Found by** a model, as the rest of 2791.
- **Showed as** a new agent number and no devices after `remove`, `invite` and `join --restore`, if the hourly erasure fell between them and no retained run listed the home.
- **Fix:** the ledger keeps a removed home and its backups for 7 days, and while its id has a valid invitation. A pending invitation holds the id and the energy anyway.
- **Rejected:** finding the number by the public key, which outlasts the erasure. The backups do not, so the devices would still be lost.
- **Cost:** a home that no run lists is erased after 7 days instead of an hour; a listed one stays for 35 as before. One field in the registry's snapshot.
- **Earlier release:** a home that d1a85489 has removed keeps its number too, while a run lists it or it is invited: `RegistryTest.aHomeThatFormat7HasRemoved...`.
- **Open:** a home that rejoins with another fallback curve gets a new number, and loses its devices. Totals, the grid's privacy rule and the hosts' replies all take one curve per agent, so each would need the curve by date. Not built. `RegistryTest.aRemovedHomeKeepsItsAgentNumberWithAnotherFallbackCurve`.
- **Test:** `EnrollmentRoutesTest.aRemovedHomeThatNoRunLists...`.
