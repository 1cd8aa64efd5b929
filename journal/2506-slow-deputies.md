# 2506: Slow deputies left a round without a deposit

A model tester killed the ledger's leader between an amendment's record of tokens and its commit. With homes 300 ms away, all 60 revised homes then kept waiting.

**Cause.** The deputies' step had the collectors' timeout, which nothing trains in a roster without collectors. No deputy answered in time, so the tokens were recorded without a deposit.

**Fix.** If none is prompt, the step is repeated and outwaits a stall. Always waiting would delay each update by seconds for one slow deputy. Three silent deputies now cost that wait.

**Test.** `DepositTest.slowDeputiesKeepTheRound` found no deposit before.
