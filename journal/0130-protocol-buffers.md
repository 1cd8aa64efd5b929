# Protocol Buffers, bound to the records by name

## Problem

The positional codec wrote components in declaration order and tagged subtypes by a hash of their class name. Any added
field or rename disconnected every other host and made stored data unreadable. Real homes do not upgrade together.

## Decision

protoc compiles the `.proto` files to a descriptor set. `SchemaBinder` matches records to it once, and the encodings use
protobuf-java's coded streams. Generated classes and hand-written encoders for the hot messages were not built: both
need a third edit for every field.

A `byte` is a `bytes` field of length 1. As a number it would be omitted when zero, and the length of a reply would
depend on its token's ciphertext.

## Measurements

One `MemberPoll` (192 ints) and one `MemberReply` (104 words) in envelopes, thread CPU time, best of 8 batches in each
of three alternated JVMs with `-Xmx64m`. The 32 cores were oversubscribed, with a load of up to 160, so the ranges are wide.

| | encode, ns a pair | decode, ns a pair |
| --- | --- | --- |
| Positional, with hand-written hot messages | 205-293 | 478-630 |
| Two passes: measure, then write | 794-1,004 | 966-1,384 |
| **One pass that moves the content behind a long length; arrays decoded without a copy** | 663-751 | 840-1,146 |
| With the inlining limits of local hosts: positional | 319-347 | 471-489 |
| The same limits: one pass | 924-1,035 | 949-1,362 |
| The same limits: one method handle tree per record, with trusted final fields | 833-1,322 | 808-1,328 |

The guess that method handles would remove the cost of dispatch was wrong: they gained nothing measurable. The goal of
equal speed is missed by about 1 us per agent and iteration, of about 17 in [0006](0006-cpu-per-agent.md). A whole run
was not timed. Frames that share one envelope and signal among several members would save more than a faster codec.

| | positional | protobuf |
| --- | --- | --- |
| Bytes of the poll and the reply | 835, 878 | 854, 894 |
| CPU until the first message is decoded | 166-237 ms | 214-443 ms |
| Heap retained by then | 3.3 MiB | 4.4 MiB |

Most of the start is parsing the descriptor set, with the loading of about 150 protobuf classes.
