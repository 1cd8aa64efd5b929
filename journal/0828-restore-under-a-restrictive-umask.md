# A restore under a restrictive umask

**Found by** a model tester of the operator's tools. On a new machine, `restore` as root with umask 027 succeeded, and the service then failed with "permission denied".

**Cause.** The command created `/var/lib/treeplan` with mode 0750, and gave only the data directory below it to the service's user.

**Fix.** As root, it creates missing parents with mode 0755, as systemd does. Existing ones are unchanged.

**Test.** `ServiceUnitIT.restoreUnderARestrictiveUmaskCreatesAccessibleParents`, which failed before. It shows the bug only if it runs as root. **Cost:** none.
