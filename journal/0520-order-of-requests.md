# 0520: An overtaken request is refused

**Found.** A model tester of the clients. A request that had timed out at its client later replaced a confirmed submission or opt-out.

**Cause.** It waited for the ledger, or for a monitor that admits threads in any order.

**Fix.** Each request gets a sequence number when it arrives. `RequestOrder` refuses it with 409 if a later one has changed the same plans or opt-out.

**Not chosen.** A queue in the order of arrival would make every request wait for the ledger's timeout of an earlier one.

**Test.** `RequestOrderTest`.
