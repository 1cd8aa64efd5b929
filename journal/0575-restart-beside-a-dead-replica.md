# A12: with one replica dead, restarting a second blocked the ledger

**Found** in journal 0020, and shown by a model tester of clients' histories: the run became final only when the dead replica returned, after the cutoff.

**Cause.** Every boot assumes an old disk, and needs a running quorum or every replica to rule that out.

## After a crash: no safe fix

Two promises must stay: any two connected replicas that are running eventually confirm a write, and one old disk loses none, whatever the pauses and clocks.

S runs, D is silent, and R boots. Compare two executions:

1. D is dead. R crashed and boots with its current disk.
2. D is only cut off from S. From the moment of R's crash in 1, R is cut off from S too, and confirms a write with D. Then D dies, and R boots with its disk of that moment.

The first promise makes 2 possible. It need not look longer than 1: S's machine can be suspended meanwhile with its clocks, and R's clock can return with its disk.
S and R then have the same state, messages and clock readings in both. Serving in 1 therefore loses a confirmed write in 2, with one old disk of three.

| option | verdict |
| --- | --- |
| A counter in the configuration directory | A machine's snapshot rolls it back too |
| S and R agree to fence a silent D | Excludes 2, but R and D could then not serve when the partition moves from D to S, which they do today |
| That fence as a lease, within which R must restart | Confirmed writes would depend on S's clock running during a suspension |
| Wait for some time, then proceed | Execution 2 can last as long |

## After SIGTERM: fixed

A stopping replica can exclude execution 2. Once its Raft server is closed, it sends its term and last position to the running replicas, if they are one short of a quorum. They keep that
in memory. The next boot starts on its own disk if that has exactly this log, and all those witnesses confirm that no other boot has run since:

| another boot recovered | how a witness knows |
| --- | --- |
| Cold or witnessed | It needed the answer of every witness, and a notice is valid only for the first boot that asks |
| Warm | Its barrier is on a quorum of the others, which contains a witness. Each searches its log after the notice's applied index |

A notice carries a number from the witness's last report, so a delayed one cannot follow a later boot. Accepting any half of the replicas as witnesses was the first design. It is
wrong: with three replicas, one boot could use S and the next D.

**Tests.** `WitnessedRestartTest`; `crashedReplicaRecoversBesideADeadOne` is the expected failure. **Cost:** a stop polls the other replicas, with a timeout of 1.5 s and 5 s more if too few answer, and verifies its log if it has witnesses.
