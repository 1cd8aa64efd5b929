# 1701: Generated candidates against a central schedule

**Question.** A home writes 16 candidates without knowing the city's load. How much of the saving does that lose? The target is 3%.

**Method.** `GeneratedPeakTest` draws descriptions of four mixes of devices, runs the product's search on their candidates, and compares its peak with a lower bound
on a central schedule of the same devices. The bound shares no code with the generator, and even lets a car pause. The loss therefore includes the search's own gap and the bound's.

| mix | 3,000 homes, seed 1 | 40,000 homes, seed 902 | an alternative, 3,000 homes |
| --- | --- | --- | --- |
| 30% cars, 20% heat pumps | 0.94% | 1.19% | 2.6% |
| 8% cars, 50% heat pumps | 2.30% | 1.78% | 6.9% |
| 80% cars, 60% heat pumps | 1.84% | 1.74% | 3.3% |
| 50% cars, solar power | 1.01% | 0.87% | 2.5% |

One home's candidates took 1.6-2.1 ms on a shared machine. No constant was fitted to these homes.

**The alternative** drew each device's start on its own, from stratified quantiles that favor the standard profile's valleys. The generator instead lets all devices respond to one random
price curve, so a candidate that suits the city does so in every device. The alternative's homes and bound differ a little: its heat pumps could also preheat, and its homes all had forecasts.
So the last column is only an indication.
