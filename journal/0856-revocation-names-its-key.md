# A renewed host took itself for revoked

Found by a model tester of the operator's tools. After `enroll renew`, the running host saw its old key refused and stored that. Restarted with the new key and without a connection, it refused plans
with 403.

**Fix.** The marker holds the refused public key, and applies only to that key. That also covers a data directory that is copied to a replacement device.

Test: `HomeDeviceIT.acceptsPlansOfflineAfterItsKeyWasRenewed`, seen failing.
