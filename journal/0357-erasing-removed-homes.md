# When a removed home is erased

**Problem.** A removed home's id was in new snapshots after 67 days: in its agent's row, its host's name, its closed invitation and the grid.

| Option | Verdict |
| --- | --- |
| Erase at the removal | The lists of retained runs would lose their names, and `enroll remove` followed by `invite` would lose the home's grid node |
| Erase with the retention, when a run opens | Nothing happens if no run opens. Replaying an older log would also edit the grid, and could give a logged run other zones |
| A command of its own, which the leader issues hourly while a removed home is not erased | Chosen |

The public key stays, because a stand-in host compares the keys of all its agents with its secrets when it starts.
