# 2502: The lookahead gave the morning of the only short plan (V3)

A model tester found it ([2480](2480-open-gaps-in-budget-night-and-reserve.md)). A short plan's morning is repeated after midnight, where longer plans that change only their morning hide nobody.

**Fix.** The night is now the raw values of every plan, as the operator reads them. 2325 had rejected that because any pool with fewer than k changes of the morning would be refused.
But if no home changes its lookahead, the night's sum equals the morning's, and shows nothing new. So the night is exempt in exactly those sums, and zones without a lookahead have none.

**Cost.** In a zone with a lookahead, a short plan needs the coin if its morning is not novel, and a waiting one states whether it changes its morning. The only such home waits if the others change their mornings and keep their nights.

**Test.** `ShortPlanPrivacyTest`. The audit of every scenario now has the raw night too.
