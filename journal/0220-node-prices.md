# 0220: Prices for grid nodes

**Problem.** Meet nested limits without retuning the city's search. A zone of 2,000 homes usually has one proposal per
iteration, which the root can only take or leave.

Figures are from `SearchModel` on stress grids (20 feeders, 4 substations, a quarter of them limited to 1.1 times their own
lowest peak), at 40,000 homes and workload seed 1 unless stated. Each is one run, and the iteration at which the limits are
first met varies by 10 or more between seeds. A shortfall is summed over nodes and slots; the default plans have 462 MW on
`mixed`, 850 MW on `flexible` and 1,769 MW on `heavy_tail`.

## What helped

| change | before | after |
| --- | --- | --- |
| Lower gains, and the same stiffness for approval and members | Oscillation: 7.5 MW left on `mixed` after 200 iterations | 395 kW after 70 |
| A zone's damping rises with each rejection | `flexible` met at 66, gap 0.12% | At 39, 0.03% |
| A violated slot's multiplier grows by 4% (now 8%) per iteration | `heavy_tail` 784 kW left; `flexible` met at 42 | 4 kW; at 20 |
| Approval also prices the shortfall itself | `heavy_tail` 192 kW left | Met at 67 |
| Gains follow a rigidity, not the smoothing, and priced zones freeze large loads | `variance` and `price` missed the limits in 6 of 6 runs: the margin vanished with the smoothing | Met in 4 of 4, at 18-63 |
| Stiffness 4 instead of 1 | `mixed` met at about 50, `heavy_tail` often not | 18 and 47 |
| Loads of the size of the shortfall stay unfrozen | A frozen site held one slot 546 kW above its limit; `heavy_tail` under `price` left 1.9 MW | Met at 59 |
| A violated zone's damping may fall below the city's | In an amendment at 5,000 homes, the other zone's rejections raised the damping until the violated zone had no proposal for 30 iterations; nothing moved | It has proposals, but that limit, 1.9% above the node's mean load, is still missed |
| A wide margin that falls faster (exponent 0.35, not 0.2) | Gaps of 0.16-0.17% on `mixed` | 0.09% |
| Multipliers of slots with room decay by 4% | The bound of `GridSearchTest` was 16% below the optimum | Within 6%, and 8% after later changes. That test now requires only a valid bound |

The margin was first proportional to the geometric mean of the node's and the city's load. That is 76% of a feeder at a
million homes. It now depends on the node's and one home's load; only 5,000 and 40,000 homes were measured.

## Wrong guesses

- Updating multipliers from rejected proposals: `mixed` met at 43 instead of 18.
- A random amplitude gain per zone and iteration: `flexible` met at 21-70 instead of 15.
- Lower damping for every priced zone: 4 of 12 tight runs missed instead of 2.
- Bound weights from the members' prices instead of the multipliers: no clear difference.

## Sites as large as their feeder

`heavy_tail` seeds 71 and 91 have feeders with two sites that each shift 62-85% of the limit. The search leaves 67 kW and
1,165 kW, of 838 MW and 1,663 MW. HiGHS meets the limit of the worst feeder in both, with sites above 300 kW integral and the
others relaxed, so these are very likely misses. None of these met them:

- large sites evaluate the node's penalty exactly, from its headroom: 67-209 kW and 0.1-4.7 MW. It would also show every home
  its node's working total;
- a price cap of 300: 68 kW and 1,085 kW;
- short cycles while a limit is violated: 68 kW and 1,015 kW.

A move of such a site must raise the shortfall first, until the small homes have made room. An untried fix is to approve
such moves on trial and return to the last round if they fail. The decay rate was chosen after seeing these two seeds.

## Without a grid

Before and after the first commit, `mixed` gave identical selections in 58 iterations, in 5.7-6.5 s and 4.9-5.5 s of CPU
time (three alternating runs on a loaded machine).
