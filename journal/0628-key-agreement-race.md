# A shared host excluded healthy homes

**Found by** a model tester of the core. After a restart, 5-9 of 400 agents were reported to have a wrong secret.

**Cause.** HTTP threads computed public keys with one shared `KeyAgreement`, and the host cached the results.

**Fix.** Each agreement has its own instance. The cost was not measured. **Test:** `NativeCryptographyTest.computesPublicKeysOnSeveralThreads`.
