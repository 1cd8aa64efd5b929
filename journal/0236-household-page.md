# 0236: The household's page

## Which prices explain a selection

A home answers a different price vector in every iteration, and stores none of them. It does store the run's total.

**Wrong guess:** that the prices of the final total explain the choice. The first screenshot, of a 20-iteration run of 150 homes,
said that the selected night plan "costs 905% more than your default plan": the homes had moved the peak into the night. A
converged peak is level, so its prices say little too. Storing the signal of the last accepted move would need a write per round.

The reply with a host's tokens now carries the total of round 0 as well, 768 bytes for 96 slots. The page shows both price curves
and explains a selection by the first. It says so when the plan was not cheaper at those prices either.

## Undoing an opt-out

`DELETE plans` replaced the submission, and the alternatives were gone unless a run had pinned them.

| Option | Problem |
| --- | --- |
| The browser keeps the plans | Lost with the tab, and unknown to a second phone |
| A marker file beside the plans | Two files to keep consistent through a crash |
| A flag in the submission's own frame, which keeps all plans | A new format version. Chosen |

An automation that submits every hour would silently end a person's opt-out. So the page's opt-out also applies to later submissions,
while `DELETE plans` remains a plain revision.

## A wrong secret without the ledger

Only the ledger knew the enrolled key. After a restart without it, a wrong secret gave 500 if a backup was stored, and otherwise a
recommendation in place of the selection, because the digest of the plans did not match. Catching the decryption error would have
fixed only the first. A check value stored with each round fails too: a host with a wrong secret also stores rounds. The host now
stores 8 bytes of each enrolled key, whenever they change.
