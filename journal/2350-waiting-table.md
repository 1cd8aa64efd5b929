# Waiting is a fact about a home, apart from its connection

**Problem.** Whether a home waits was one value of its `AgentCondition`, so each other condition erased it, and a second table (`RevisedAgents`) was read by two of the counts and by no amendment.
Model testers found five bugs in that: W3 to W7.

**Design.** Each run has a `Deviation` per home beside its condition: none, countable (an unfrozen slot differs), or uncountable (only frozen slots that have not elapsed, or a lost plan).

| event | effect |
| --- | --- |
| A poll | The home answers against its committed token, which an amendment has from its opening on. Silence and faults change nothing |
| A committed update | Clears its homes |
| A backup | Carries a `Statement` about a closed run's token, and has the backup's order. It lapses with that token |
| The final entry | Adds the statements so far to the run's table, which then never changes. Later ones are `revised_count` |
| An amendment opens | It starts from the latest statement, or else the table. Later statements about the base reach it too |

`offset_count`, the statuses, the warnings, a delivery's counts and the rolling trigger all read this.

**Options.**

- *One table per date, outside the runs,* as first designed. A fresh run and a dry run have other tokens than the date's result, so a statement needs its run anyway. Copying at the opening gives the same answers.
- *More conditions* (`FAULTY_WITH_REVISION`, and so on) double the enum for each fact. The two old ones remain only for stored tables.
- *Statements only, without the polls.* A run that lasts until its cutoff would report nothing before it closes.
- *Counting only connected homes for the rolling trigger.* The ledger's state does not know who is connected between runs. All that can update count, and one must have revised or reconnected.
  So offline homes can cause one amendment that counts nobody, per such event.

**A wrong guess.** I expected a final run's table to equal the set of deviating homes in every seeded history. One seed in six refuted it: if the ledger fails directly after an update's commit,
no poll tells what the update has left in frozen slots. Those homes are in `revised_count` once they have read the result, which the test now requires.

RANDOM_DATE seed 13 (1 of 40) then showed a race: a poll that overlaps a commit settled its members with reports about the earlier tokens, so no roll call asked them again.
Each roll call now polls the members whose report is about another token than the committed one (`WaitingMembersTest`).

Seeds 44 and 70 failed the checker's new rule, wrongly: a simulated disk without a record of served slots offers candidates that differ in frozen slots, which `HomePlans.listOffered` never does. The rule skips such homes.

**Cost.** The polls before an amendment's first round carry the committed tokens, as all later ones did. A run stores five more bits per home, at most. Not timed.
