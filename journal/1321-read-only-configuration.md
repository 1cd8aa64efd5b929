# 1321: One-time permissions must be lost with the disk

**Problem.** Two permissions lay in the configuration directory: to format a ledger, and to sign in with the letter's token. On a read-only
directory the first start failed, because it could not delete `bootstrap`. The token signed in again after a lost data directory, if the
configuration was read-only or restored from a backup.

With an unchanged configuration and an empty disk, a first start and a start after a loss have the same inputs. No rule can separate them.

| option | verdict |
| --- | --- |
| Ignore the failed deletion, and rely on the other replicas' logs | One lost disk is safe, but missing volumes at all replicas, or at the only one, format an empty ledger |
| Let the marker expire | The same, within its lifetime |
| A flag, or an init container | It stays in the manifest |
| Ask the ledger whether the token was used | The operator is the party that the single use protects against |
| **Put the permission in the data directory** | Chosen. `treeplan bootstrap` and `enroll join` write it there, and a lost disk takes it along |

A marker beside writable credentials still counts, so a cluster from `init` needs no further step. The cost is one command and a restart per
replica with a read-only configuration, and `--data-dir` for `join` if the host has one.
