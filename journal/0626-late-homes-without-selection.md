# C6: a few late homes get no selection

**Found by** the review in journal 0430. If fewer than `min_movers` homes want to move after convergence, no sum has their replies.

**Tried, and undone.** The coordinator gave each such home the token of its default plan, which changes no total and needs no sum. The script and
`JoinFaultTest` passed. A model tester then showed the harm: under prices, 25 homes went from their recommended plans to the default ones, their cost from 42 to 102, and their peak from 25 to 82 kW.

**Why no better selection exists.** A round with their cheapest plans differs from the last in fewer than `min_movers` homes. To hide them, other homes would have
to leave their best plans, and the round must still not cost more. A recommendation gives the same plan without revealing it.

**Test.** `JoinFaultTest.givesAFewLateHomesASelection` is expected to fail.
