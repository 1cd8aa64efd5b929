# Accepting plans from households' tools

## Problem

A plan that is shifted by one slot, or off by a factor of 1,000, is summed under a mask and can never
be found again. Only the home's own host can refuse it.

## Decisions

Every format becomes a `PowerSeries` (start instant, step, values), and one method aligns it.

- **Crop long horizons, except 24 hours on a DST day.** EMHASS plans start "now", so cropping is
  needed. But 96 values from midnight also cover a 92-slot day, and cropping them would shift
  everything after 02:00 by an hour. `PT24H` is therefore refused on such days, and `P1D` is a calendar
  day. Rows with their own offsets are unambiguous and are cropped.
- **Refuse instead of guessing.** The decimal separator comes from the first cell that is valid in
  only one notation; with no such cell, `1.250` in a semicolon file needs a parameter. Choosing the
  reading that fits the power limit was rejected: it would turn an outlier into a plausible value.
  `01/02/2027` needs no guess, because the URL names the date.
- **Refuse unknown JSON fields** in a schedule, since `"defualt": true` would silently change the result.
- **Let the JSON parser accept `NaN`**, so that the refusal can name the plan and slot.

## What the first version got wrong

215 mechanical variants of five samples (delimiters, BOM, title rows, number and date notations) gave
no wrong power value, and four defects, all fixed:

- An EMHASS file with upper-case headers was accepted but silently lost its setpoint payload.
- An EMHASS file saved again with decimal commas was refused.
- A `Remarks` column was taken for a plan and refused.
- A `Total` row was refused.

Serial dates, month names, bracketed negatives and units inside cells stay refused, with the cell quoted.
EMHASS and Home Assistant themselves were not run; the EMHASS format follows its published schema.

The 2 MiB body limit was assumed to bound memory. It did not: 520,000 short numbers fit in it, and
their parse tree ended a real host with a 64 MB heap. Bodies are now also limited to 80,000 separators,
counted before parsing. The same host refuses that body in 0.1 s, and accepts 256 plans of 288 values.
