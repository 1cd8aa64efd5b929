# 1651: What polling costs a home with 12 devices

## Problem

One enrolled home under `packaging/jvm/home.options` (64 MB, one processor, C1 only), on a shared machine with a load average of 50 to 110 on 32 cores.
Times are medians in ms, of 7 writes or 15 reads, before any change.

| Request | 1 device | 12 devices |
| --- | --- | --- |
| `PUT` a device | 338 | 796 |
| An event | 203 | 518 |
| `GET devices` | 18 | 42 |
| `GET days/DATE` | 26 | 66 |

Nothing ran out of heap. The worst gap was no request but the idle host: 1 ms of CPU per second without MQTT, and 52 ms with it.
Each 2 s poll derived the three dates' instructions several times. In a profile of `GET devices`, 231 of 364 samples were in `Eligibility.listExclusions`.
The page took 106 ms for each render, every 3 s, in Chromium on a server core.

## Options

| Change | Idle CPU with MQTT, ms per s, alternating with the old build |
| --- | --- |
| Cache the last exclusions of each version | 36, 36, 28 against 57, 55, 63 |
| That, and derive only when a stamp of the inputs changes | 16, 6, 14 against 57, 67, 68. Two runs were open during part of this series |
| Poll less often | Not tried: a device would switch later |
| Notify the publisher from each writer | Not tried: a forgotten writer would go unnoticed |

I expected the cache alone to suffice. It did not, because today's exclusions depend on the current second, so each poll still computes them once.
All figures include the JIT compiler's work soon after a start. The stamp was not measured without the cache.

A stamp can also miss an input, so `HomeHistoryTest` checks in each random history that equal stamps have equal payloads. That failed on my first
version, which omitted the reserved version behind `has_newer_plans`. The 30 s repetition of all states bounds any remaining omission, and a hash collision.

On the page, each `toLocaleString` built a new formatter. With cached formatters a render takes 12 to 15 ms instead of 106 to 111. A hidden page no longer polls.

## Still open

A write takes most of a second with 12 devices, and has not been profiled. A deleted device keeps its setpoint in the plans of that date, so the cost follows
the devices that a date has ever had: after about 40 deletions, a `PUT` for the only device took 1.2 s and `days/DATE` had 357 KB.
