# Slow and greedy hosts on the peer port

## Problem

`ClientIsolationIT` runs enrolled test clients against replicas with a 128 MB heap.

- Eight homes that repeated `GetAgents` with 4,096 numbers ended a replica with an `OutOfMemoryError`, within the frame
  rate limit. Each could have 256 requests pending, and ask for any agent any number of times.
- A frame header reserved its whole length for as long as one byte arrived every few minutes. 39 homes that trickled
  filled the 32 MB input buffer, after which new large messages were dropped.
- HTTP had no such fault. With 200 requests waiting for a lost quorum, another was answered in 231 ms by a replica and in
  104 ms by a host. All 200 got 503, within 3.1 s and 15.7 s.

## Options

| option | verdict |
| --- | --- |
| Charge reply bytes to the sender's frame rate | Not built: it acts after the replies are in memory |
| Bound a request by the host's own agent count, and a home's pending requests by 16 | Chosen. No host needs more |
| A deadline or minimum rate per frame | Not built: a constant to tune, which punishes slow links while memory is free |
| A new frame evicts the oldest incomplete one | Chosen. It acts only when memory is short, and replaces the exemption for small messages |

Beside eight flooding homes, four of which never read, 100 of 100 requests were then answered at the first attempt, in
11 to 177 ms on an overloaded machine.

## Not covered

Floods of `StoreBackups`, which reach the log; floods during a search; stand-in hosts, whose limits are far higher.
