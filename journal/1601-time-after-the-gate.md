# 1601: From gate closure to the first move

**Problem.** Under field conditions, 40,000 homes took 64-96 s from the gate to a 1% gap. A trace of `mixed`, seed 811, showed 18 s before the first move: 8 s in the roll call
and 10 s in the update. A root then failed, and its successor spent the same again. Up to a quarter of the homes answer after 0.5-6 s, so each awaited poll costs 6-8 s.

Each row is one simulated run of `mixed`, seed 701, and gives the seconds from the gate to the opened update.

| change | 3,000 homes | 40,000 homes |
| --- | --- | --- |
| Before | 11.1 | 18.2 (seed 811) |
| The roll call asks for the update's replies and the relays keep them, from 16 s before the gate | 4.9 | 7.3 |
| A late answer satisfies the next roll call, and is not reported as late once it has been used | not traced | 1.6 |

**Wrong guess.** That the roll call waited for homes that had just revised. It waited for slow homes with nothing new: each was polled again every second, each late answer made it unsettled, and so on for the whole run.

| option | why not |
| --- | --- |
| Every poll of a waiting home carries its update | It pins each draft on the home's disk, and a move's poll would need a second held reply |
| The coordinator keeps partial sums of several polls | A home that revises again cannot be taken out of a masked sum |
| Open the prompt homes first, and the slow ones in a second update | The first round still has to await the second, and the slow ones can be fewer than 32 |
| Search before the gate | It shortens only the measured time. A home that goes offline meanwhile is counted at a move that it never learns of |

Other causes on the same path, found in these traces:

- One collector with a damaged report made three roots accuse it. Each was replaced, and lost the uncommitted update: 30 s. An accusing root now keeps its role.
- While revisions trickled in, the gate opened three updates with one move between them: 37 s at 16,000 homes. Now only homes that an update has omitted get another before the first round.
- An update waited for the polls of a bound that it then voided, and could discard a search that had no result yet. It does neither.
- A run that could start made up to three dry runs first, 2.3 s at 3,000 homes. They now only fill the time before a start.
- A revision reaches the coordinator with the second roll call after it, so those of the last 2 s were not reported. The pauses now shrink toward the close.

**What remains.** With the sampled search, seed 701 reaches 1% after 25 s: 1.6 s for the update, 5.5 s of sampled polls, 9.7 s for the one poll that awaits the slow homes, and 8 s of corrections.
The slow homes must move once, so no search that begins at the gate can meet a median of 6 s here. An update after the gate still awaits its slow homes, and the search pauses meanwhile.

The median is 27 s in four runs with 24 zones, and 24 s in 30 runs of 3,000 homes. The worst of the former, 46 s, follows an outage of 95% of the homes: 39 s went into three attempts at one update, each with new replies.
A retry could reuse the replies if it were decided before any mask is forwarded. That is untried.
