# 0321: The fitted gains of the search loop

**Problem.** The three controllers had about 186 constants: 120 named ones and 66 values in the gain tables. The loop of 0320 needs
values too, but should have at most half as many.

**Method.** CMA-ES with 12-16 candidates per generation and 15-60 generations, on workload seeds 1-4 and on generated homes. Five fits:
the descent, also with 10% drops and a takeover; the refinement at 40,000 homes; exponents for small rosters; limits; amendments. Values were
rounded, and exponents near 0 or 0.5 were set to that. The fits were short, and two fits of the same group differed by factors of 2-3 at
about the same loss. So no value is sharp. The generated homes of `SearchModelTest` were among the fitted cases, and so are no validation.

## Sensitivity

Each cell is one run.

| change | effect |
| --- | --- |
| Comfort share 2%-0.63% → 1%-0.63% → 0.5%-0.3% → 0.01%, `flexible` | Excess 0.093, 0.073, 0.051, 0.035%; local cost 1.4, 2.0, 3.1, 7.2% above its bound. Chosen: 1.4%-0.55% |
| Final damping 15,600 → 5,000, `flexible` | Excess 0.093 → 0.125% |
| Fitting the descent with drops; gap after 10 iterations, with drops and a takeover | 0.76-1.65% → 0.59-0.71% |
| First price slope 0.16, 0.6, 1.2, `mixed` | 8, 6 and 5 iterations to 1%; with drops on `flexible`, gaps of 0.65, 0.69 and 0.96%. Chosen: 0.8 |
| Small rosters: lower step gain, looser first and stricter last approval, a larger ridge; 600 homes | Gaps of 1.07-1.31% → 0.78-1.08% |

## Validation

`SearchModel`, workload seeds 11-13, which no fit used.

| | runs | polls | result |
| --- | --- | --- | --- |
| 40,000 homes | 24 | 53-58 | Excess at most 0.1% in 22, worst 0.134%. Local cost within 2% in 20, worst 3.4% |
| 5,000 homes | 18 | median 116 | Gap: median 0.12%, worst 0.54% |
| 3,000 homes | 18 | median 117 | Median 0.19%, worst 0.60% |
| 1,000 homes | 18 | median 117 | Median 0.41%, worst 6.6% on `heavy_tail` |
| `few_flexible`, 3,000 and 5,000 homes | 6 | 116 | 0 in five, and 0.94% |
| A tenth of 40,000 homes return | 6 | 26-93 | Back at 1% after 4, 6, 8, 9, 10 and 11 iterations, including the probe |
