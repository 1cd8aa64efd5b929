# Decimal commas in comma-separated plan files

## Problem

`0:0,35,3,95` is a valid plan of four slots, and also 0.35 and 3.95 kW written in a Dutch locale. With integer local costs,
nothing failed: the run had twice the slots. The two readings cannot be told apart by syntax.

## Options

| Rule | Why not |
| --- | --- |
| Refuse a token with a leading zero | Sound, but misses one decimal (`1,5`) |
| Refuse integer-only files in kW | Refuses small I-EPOS examples such as `0:2,0` |
| Refuse 192 slots | Misses 24 and 48 values, and refuses two-day horizons |
| Test each file for alternating values | Four random integers alternate with probability 5/12, so some file of a large set always fails |

These were rejected by reasoning, not by measurement.

## Decision

Decide once per data set, from its first 32 files. It is refused if no line has a point, every line splits into pairs, and
either only second tokens have leading zeros, or most consecutive pairs alternate in the same direction. Random data
alternates in both directions, which cancels. One decimal point, as in a cost of `0.0`, settles the notation. A single file in
another notation has another slot count, which was already refused.

The parser's inner loop is unchanged, and a data set with points ends the check at its first line. Validating 40,000
`measured` files on 4 cores of a busy machine, 10 alternating runs each, took a median of 1.84 s (1.70-1.99) before and 1.83 s
(1.69-2.04) after. An earlier series of 6 under rising load gave 1.91 s (1.75-2.66) and 1.93 s (1.78-3.03).

It misses data with one decimal that does not alternate, such as a constant `1,1,1,1`.
