# `host --plans` skipped the checks of a submission

**Found by** a model tester of the clients. A file of 3.9 MW under a limit of 100 kW was imported, and the run named healthy homes as faulty. An
opt-out that preceded the import was dropped. Files of 24 or 95 slots were imported and then reported as `no_plans`.

**Cause.** The importer only parsed the files. The local cluster checks them before it starts a host, which hid that.

**Fix.** `PlanFileImporter` checks the power limit, the slot count and decimal commas before it stores a date. It stores the plans of a home that has
opted out as a submission. `solve` runs plans of any length on a nominal day, so the local cluster passes `--slot-count`.

**Test.** `PlanFileImporterTest`, whose 6 cases failed before.

**Cost.** A host with one such file exits with 2, as it does for a malformed one.
