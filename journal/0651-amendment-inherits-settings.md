# A16: an amendment lost its base's cap

**Found by** a model tester of the ledger: 297 kW under a cap of 140 kW, without a warning.

**Causes.** The route read the settings to inherit and committed them under a revision that only settings changed, so a base that
became final in between was amended with nothing inherited. The scheduler never inherited.

**Fix.** `Reconfigure` also carries a revision of the runs' phases, so every route that reads a run and then commits derives its command
again if any run has opened, started or ended. The revision is computed from the phases, so nothing new is stored and old entries, which lack
it, replay as before. The scheduler calls the same inheritance as the route. A schedule's curve names its cost, because a run that
nobody attends must open instead of asking for `--cost`.

Moving inheritance into the state machine was the other option. It needs the JSON options, the calendar and the cluster's
configuration there, and would freeze all their defaults into the log format. The precondition gives the same atomicity.

**Test.** `InheritedSettingsTest`; both cases failed before.
