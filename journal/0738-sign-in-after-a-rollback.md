# D7: the letter's token after a rollback of both directories (open)

**Found by** a model tester of the operator's tools; the rest of journal 0577. Nothing below was built.

A configuration from before the sign-in, with an empty data directory, is byte for byte the state of the first sign-in. No rule at the host can accept one and refuse the other.
A record elsewhere does not close that. A host reaches all other parties through the operator's gateways, and the operator is who knows the token. With the gateways stopped, the second sign-in has the
same files, clock and messages as a first one during an outage. That one is valid, and works in 25b67d8. So every rule either accepts the second sign-in or refuses a valid first one.

| option | obstacle |
| --- | --- |
| `join` writes the permission to the data directory, so that it is lost with the record | `join` does not know that directory, which need not exist yet or be on that machine |
| The ledger records the use | The first sign-in would need the ledger, hosts a second command, and a restore of the ledger would undo it |

**Test.** `SignInRouteTest.usedTokenStaysUsedWithAConfigurationFromBeforeTheSignIn`, an expected failure.
