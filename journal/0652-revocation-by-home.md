# D1: a renewal defeated a revocation

**Found by** a model tester of the operator's tools: in 5 of 41 tries, `enroll revoke` succeeded and revoked nothing.

**Cause.** The route read the home's key and then revoked that key; a renewal in between had replaced it. Removal read an agent number
in the same way.

**Fix.** `RevokeHome` and `RemoveHome` name the home, and the state machine resolves it. A precondition on the registry's revision
would let a device that renews in a loop starve its revocation.

The same shape was in the authorization of every write: a token was checked in a read, and the change committed later. The entry now
carries the token's hash. Revoking a credential or gateway by name keeps the shape, but its target cannot change without being revoked first.

**Tests.** `RepeatedWriteTest.revokesAKeyThatIsRenewedBeforeTheEntry`, `removesAHomeWhoseDeviceIsReplacedBeforeTheEntry` and
`refusesAChangeWhoseTokenIsRevokedBeforeItsEntry`; each failed before.
