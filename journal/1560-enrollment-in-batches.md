# 1560: Enrollment in batches

**Problem.** 40,000 homes took minutes to enroll. `ledger-load` (three replicas and the client on four shared cores, 255 connections) gave 4.6 ms of the replicas' CPU
per home, so 1,000,000 would have cost 4,600 s. A profile had 30% in Raft and gRPC, 18% in the JDK's ECDSA, and 7% in a scalar multiplication that only tested for a low-order point.
By reading: each batch of 1,000 invitations scanned all earlier ones twice, and each run's roster had an unused bit per host, which is 125 KB per home at 1,000,000.

| step | homes | CPU per home, single runs on a shared machine |
| --- | --- | --- |
| Before | 40,000 | 4.6 ms |
| One log entry per batch, BoringSSL's ECDSA, the table of low-order points | 150,000 and 200,000 | 1.37 and 1.33 ms |
| No read barriers per home; the certificate is not parsed again | 1,000,000 | 0.96 ms |

The sizes differ, and the smaller ones include more compilation; [1563](1563-ledger-at-a-million.md) has alternating runs at one size.
On 12 shared cores, 1,000,000 homes took 66 s for `enroll invite --csv` and 204 s to enroll.

## Options

| option | outcome |
| --- | --- |
| Group commit of any command, in the log's envelope | Changes the stored entries that four migrations read, for one caller |
| A bulk route for many homes | Each home makes its own keys and request, so no real deployment could use it |
| **`RedeemInvitations` with an outcome per item, one in flight per replica** | A refusal affects no other home. A lone home waits for nothing |
| Ratis without its metadata entries | Not tried: they are how a follower learns of a commit before the next heartbeat, which its reads wait for |

I expected the batch alone to remove Raft's share. It did not: each home still joined two read barriers, which ran back to back. A pending invitation in the local state now
suffices to append, because the log decides anyway. Refusals and repetitions still read the latest state, and one barrier follows each batch.

## What remains

Of 4.8 busy cores, the HTTP threads had 46% and Raft 42%: with 255 clients that wait for their answers, batches stay small.
The figures use persistent connections. A real home adds a TLS handshake, which was not measured.
