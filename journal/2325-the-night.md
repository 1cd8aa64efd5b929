# 2325: Two totals differed by one car's night (V3)

A model tester found it. The lookahead's part was the night minus the morning, so 119 homes with long plans that moved only their morning counted as its movers, and hid nobody in `lookahead_watts`.

**Fix.** The night itself is a fourth part. A home changes it if it changes both the raw values and the lookahead's part, so a short plan's repeated morning stays a matter of its load.
Counting those too would have refused every pool in which fewer than 32 homes move into the morning.
If too few homes change their night, the next move forbids only that (`NIGHT_FIXED`); the existing mode would also have stopped the mornings.

The holders need two more hidden counts. Five counts in one word would have limited cohorts to 1,023 members, so a reply has a second word per holder and a second spare word: 32 bytes more.

**Test.** `NightPrivacyTest`, and the audit of every random scenario.
