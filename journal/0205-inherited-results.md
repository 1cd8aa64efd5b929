# An amendment inherits tokens

**Problem.** A second run began at the standard profiles. Offline homes reverted to them, and a run at noon moved load to 02:00.

| Question | Options | Choice |
| --- | --- | --- |
| Which run encrypted a token? | A run key in each token adds 8 bytes to 25 in every poll. One token key per date reuses pads if a restore loses an amendment | The amendment continues its base's epoch numbers and lists each ancestor's last epoch. Tokens keep their format, so those of 0.1.0 are inherited as they are |
| Checksums | Final runs keep no tags | A tag of 0 already stands for a blinded checksum of 0, so the blinding follows from the total |
| A removed home | Nobody else knows its plan, and subtracting it would publish it | It stays on the amendment's roster |
| Backups of inherited tokens | Keeping each ancestor's table costs about 16 MB per amendment at 40,000 homes | They are copied at finalization, and the backup key is the first ancestor's |
| Joins that raise the cost | Committing them at once would make their random cover final after an outage | Nothing is committed until the total is no worse than the inherited one, which then becomes round 0, or until the search converges, when that total is round 0 |
| Frozen slots | A mask in the cost function would leave them in the spread and the multipliers | The search gets vectors without them |
| When does freezing end? | Homes follow the earlier result until the final entry | At the cutoff plus the lead time |

A short plan is extended into the lookahead differently under prices. An amendment with another cost would have counted
inherited plans wrongly, so it keeps its base's rule.

**Measured** on one machine with a load average of 90 to 130 on 32 cores: 40,000 generated homes at their default plans,
4 hosts, a cap from 19:00 to 21:00, one run each.

| Cap | Frozen until | Command | Outcome |
| --- | --- | --- | --- |
| 76 MW, from 80.3 | 17:15 | 51 s | Met in iteration 6; 40 further iterations gained nothing |
| The same, stopping 12 iterations after the last gain | 17:30 | 21 s | Met in iteration 7 by 853 homes; 1,716 moved in all |
| Then 66 MW | 17:30 | 34 s | Infeasible: 68.01 MW at 19:00, where the plans allow no less than 67.86 |

After a peak-optimal result, these homes can shed only 0.7% of that window once 17:15 is frozen.
