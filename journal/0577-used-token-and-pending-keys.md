# D7: a token that signed in twice, and a renewal that kept the key

**Found by** a model tester of the operator's tools.

**The letter's token signed in again after a lost data directory.** The permission was in the configuration directory, and the record of its use in the data directory.
The host now copies that record to the configuration directory, also at its start, which covers a sign-in under an earlier release. If that directory is read-only, it logs a warning;
refusing the sign-in would lock those households out. A configuration backup from before the sign-in, with an empty data directory, still accepts the token within its 30 days. A record at the ledger
would not help, because the operator, whom the rule guards against, controls it. Test: `SignInRouteTest.usedTokenStaysUsedAfterTheDataDirectoryIsLost`.

**After an interrupted `join`, `enroll renew` kept the old key.** `join` deletes `pending-keys.json` last, and `renew` took the remaining file for its own new key. `renew` now discards
pending keys that are already installed, which an interrupted `renew` leaves too. A repeated `join` with the same token finishes its last step.
Test: `ServiceUnitIT.keysThatAnInterruptedJoinLeftAreNotRenewedToThemselves`.

**Cost:** none measured.
