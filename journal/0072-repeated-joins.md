# 0072: Count the random plans in a repeated join

**Problem.** A repeated join hid a differing home behind a tenth of the homes at random plans. A late batch has 32 to 65 homes,
so the difference of two attempts was that home's whole load plus 3 to 6 sparse deltas. With probability 0.9^32 = 3% there
was no other delta at all.

| option | result |
| --- | --- |
| Always randomize every home | Round 0 of a large repeat run is far from the default total |
| Set the probability from the number of polled homes | The root does not know how many will reply, or have a choice |
| **Count only homes that left their default as movers** | The existing threshold then guarantees 32 random deltas |

A batch that misses the threshold is polled again with every home at a random plan, and a batch below 320 homes starts that
way. Only the homes that just replied are polled, so a slow first attempt cannot randomize a whole roster.

The full draw counts every joiner as a mover. Otherwise a batch with fewer than 32 flexible homes could never join after a
root failover. Its cover is all the choice that its homes have, which can be fewer than 32 deltas.
