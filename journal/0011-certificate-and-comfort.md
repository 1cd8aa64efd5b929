# 0011: Stop on a proof, and price comfort before the peak converges

**Problem.** A stall says nothing about optimality, and the peak search moves homes for nothing: 54% of the homes of the
measured workload, where 15% suffice. The result tables are in 0010.

**Certificate.** One masked integer per home: its regret at common integer weights. It replaced two size statistics.
Those were constant per home, so two cohort sums that differed by one absent home would have revealed its value.

- The weights are a moving average of the multiplier's prices. Rates of 0.2 and 0.4 were within 0.05% of each other.
- Slots far below the peak get a weight of exactly 0. On measured, that makes the bound equal to the peak.
- Absent homes raise the bound, so keeping the highest bound favours low attendance. Comparing coverage only with the
  retained certificate would let it decline in small steps; it is compared with the best coverage so far.

**Comfort.** The ledger refuses a higher peak, and the committed peak is the minimum of many noisy iterations, so a phase
after convergence would rarely commit. Local costs are priced from a proven gap of 0.9%, which is after the 1% that the
headline time measures, and the price decays. Tuning data, one seed, at most 60 iterations; mean local cost and excess:

| initial share, decay | mixed | flexible | duplicates | measured |
| --- | --- | --- | --- | --- |
| 0.05, 0.8 | 6.55, 0.12% | 12.62, 0.15% | 10.35, 0.27% | 0.81, 0.00% |
| 0.05, 0.9 | 6.52, 0.12% | 12.31, 0.15% | 10.28, 0.29% | 0.79, 0.00% |
| 0.2, 0.85 | 6.49, 0.12% | 12.33, 0.17% | 10.28, 0.49% | 0.81, 0.00% |
| 0.6, 0.8 | 6.52, 0.15% | 12.49, 0.25% | 10.31, 1.41% | 0.84, 0.00% |

The guess that a higher price buys more comfort was wrong: it only disturbs the peak. Chosen: 0.03 and 0.88. The phase
usually costs 10-20 iterations. Where the optimum is flat over most of the day, it saves under 3% of the local cost.
