# 1902: Movers of the delivery day are counted apart

**Problem.** The load of a move included the night. If 159 homes moved a charge within the night and one moved a load of the day, the sum had 160 movers, and two totals differed in one home on the whole delivery day.

| option | why not |
| --- | --- |
| Count only movers of the day in the open count | The search steers by that count, and would not see a car that moves within the night |
| A hidden count of day movers, without their anonymity | Sums would be large, but 39 of 40 homes could return by day with novel nights and no coin |
| Two more hidden counts | A longer reply for every home |

**Choice.** The load is now the delivery day for moves too, so all three parts mean the same in every sum. A move does not use the hidden count of energy movers, which now counts the homes that move *only* at night.
Each of those adds one to both open counts, so a holder gets the day's movers and their anonymity by subtraction. Replies keep their length, and runs without a lookahead do not change.

A few movers of the day could now block all moves of the night, as the reverse could before (0230). So after a withheld pool with enough night movers, the next poll fixes the day, or the night if that has opened nothing, and pools grow.

**Cost.** A move whose day is entirely zero is no longer novel through its night, and needs the coin. Two tests had such homes and got a base load.
