# A15: the documented restore under systemd gave an empty ledger

**Found by** a model tester of the operator's tools. `restore --config /etc/treeplan/ledger` exited with 0. The replicas then formatted a new ledger, or responded 503.

**Cause.** The command wrote to `/etc/treeplan/data`, while the unit passes `--data-dir /var/lib/treeplan/ledger`. A configuration that was installed again from `init`'s output still had `bootstrap`.

**Fix.** The default applies only to `init`'s layout, a directory named `config`; otherwise `--data-dir` is required. `restore` deletes `bootstrap`, so a wrong
directory can never lead to a new ledger, and the 503 names the replica's own directory. Run as root, the command gives its files to the service's user:
systemd changes the owner only if the state directory itself has the wrong one. Guessing the unit's path from `/etc/treeplan` would fail again for an edited unit.

**Test.** `ServiceUnitIT.restoreOnANewMachineKeepsTheLedgersContent`. **Cost:** a script that restores with another directory name must add `--data-dir`.
