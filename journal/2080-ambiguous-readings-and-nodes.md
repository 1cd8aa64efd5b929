# 2080: Readings of energy, and files that name another node

Two files were misread without a refusal, and neither had a test.

## A register as the energy per step

Three checks tried to recognize a meter's register: its header, values that never fall, and long monotonic runs. A net register with noise under the header `value (kWh)` passed all of them.
No check of the values can work, because a net register rises and falls as a load does. So readings in a unit of energy now always need `cumulative=false`, and two of the checks are deleted. Readings are unreleased, so no program breaks.

Plans in kWh without a parameter are released, so the same rule would break programs. Their check only refuses, and now tolerates one small fall per four rises.
My first version also counted large falls, and refused the sawtooth of an existing test. A net register that falls for hours is still accepted as a plan.

## A column of another node

| Option | Result |
| --- | --- |
| Require `--*-column` for any header with an unknown word | Refuses `school (kW)`, and cannot judge a title |
| **Refuse the id of another node of the grid, or one that differs only in its digits** | One more request per command. It covers the header, label columns and the title |

The same check found a second misread: `--other-load-column '{node}'` matches a part of a header, so `t1` read the column `t10` if its own was missing.
