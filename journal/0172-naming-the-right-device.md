# 0172: Naming the right device

**Problem.** With 39 kinds of device fault in the simulator, healthy homes were excluded. A damaged `faultyAgents` named
agent 0. A holder with one wrong residual looks like a faulty member, because only the sum of three residuals was compared.

| option | result |
| --- | --- |
| Exclude a member after two mismatches in a row | Tried. A faulty holder hit the same member twice in 2 of 1,200 seeds, and a member whose deltas were scaled only when it moved was not named |
| A recipient echoes a hash of its input | Not built: it covers only damage on the way in |
| **The member states each mask's residual** | Chosen. 24 more bytes per reply. The relay rejects a damaged reply before adding it, so the cohort loses no iteration. A mismatch with all holders is the member's fault; one with fewer is a dispute |
| **A dispute needs a second accuser** | Chosen. The accuser gives up its roles, so another agent checks the accused. That costs a holder or a root change per faulty role |

Wrong guess: that a member with a broken key disagrees with all its holders. In seed 1923 the key broke after two
agreements, so the member disputed only each new third holder and kept its cohort out. Disputes with two holders now name the member.

A device that only accuses loses its roles and is not named. Nor is one whose damaged message equals a lost one.

Flipping bits in every field also found that a signal with `cohortsPerForecast` 0 made the hosts throw. The coordinator now refuses it.
