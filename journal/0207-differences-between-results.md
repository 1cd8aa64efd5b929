# The difference between two results

**Problem.** Every opened sum has `min_movers` movers, but they can move back. If the cover of a late join returns to its
inherited plans, the two final totals differ by the latecomer alone.

- Counting the homes that differ needs another word in every total, and the root would have seen the total before it could refuse it. Not built.
- Chosen: a home that has left its inherited load never returns to it in that amendment, so the set of changed homes only grows.
  Hosts get the inherited tokens with the run's definition, so the rule survives a restart. The simulator checks every round.

**Cost.** Cover is permanent. With 1,200 homes, of which a third give cover, three joins of 50 kW raised a peak of about 1 MW by 208 kW
when a home stayed put if its best plan was the inherited one. Letting it take its second best gives 193 kW. I had guessed at most 180.

**Not covered.** A later amendment may take homes back to an earlier result, so only consecutive results are guaranteed to differ by a large group.
