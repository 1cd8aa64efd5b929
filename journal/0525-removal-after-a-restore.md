# 0525: A restore undoes a removal at a shared host

**Found.** Three model testers. After a restore, a shared host went on refusing a home that was enrolled again.

**Cause.** The set of removed agents only grew, and was fetched only when the count of revocations rose.

**Fix.** Any change of the count replaces the set.

**Test.** `SecretCheckTest`.
