# 0508: A revoked device stays revoked (B16, D8, D15)

**Found.** Model testers of the household interfaces and of the operator's tools. A revoked device overrode its replacement on MQTT. After a restart
it accepted plans, and never deleted its old ones.

**Cause.** The publisher ignored the refusal, which was only in memory. Retention waited for the ledger's time, which a revoked host never learns.

**Fix.** The host stores the refusal until a gateway accepts it again, so the verdict does not outlive a restore, as journal 0347 feared. A revoked
host leaves the broker, and deletes expired dates by its own clock.

**Limit.** A device that has not reached a gateway since its revocation cannot know of it.

**Test.** `HomeDeviceIT.publishesUnderACustomPrefixUntilItIsRevoked`, `InstructionRoutesTest.aRevokedHostDeletesExpiredPlansWithoutTheLedger`.
