# 2796: A host with a full disk serves its default plan until it reaches the ledger (open)

- **Found by** a model tester, as a lead.
- **Showed as** `source: default`, `final: false` for 9.5 s after a restart, in 2 of 2 homes whose link had a delay of 0.5 s each way. Without the delay, 0 of 2 showed it.
- **Cause:** the disk filled before the run, so it never stored the round. `/health` warns of that beforehand.
- **Not fixed:** delaying the API until the ledger answers would break the promise that an offline host serves its instruction. Reserved space for rounds could remove it, and was not tried.
