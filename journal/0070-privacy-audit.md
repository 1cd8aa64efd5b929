# 0070: Audit what a host can compute, not what the protocol opens

**Problem.** The first check counted true movers whenever a collector asked for masks. It could not see what a host
learns by combining roles, by subtracting nested sums, or from masks that arrive after a timeout.

**Chosen.** Each reply has three unknowns: two masks and a delta. Each vector that is sent to a host is a row over them,
and elimination over GF(2) gives every mask-free combination. The reduced rows must be disjoint unions of whole batches
with `min_movers` true movers. A linear checksum ties the rows to the real numbers, so the audit stores 8 bytes of a
reply instead of 800. Rows are sorted index arrays; dense rows would take 15 KB each at 40,000 agents. Elimination took
2 to 6 s for a whole run of that size. 1,500 random fault seeds had no privacy violation.

**Wrong guess.** The uniformity check first failed on tokens: a member that has not joined sends a zero byte in warm-up.
That it has not joined is public, so those bytes are excluded.

**Decrypted traffic.** A TLS-terminating proxy or a hook in the transport would both be new code. `CanaryIT` instead makes
Netty use JSSE, and reads its plaintext debug log. It must find the plans in the owner's disk and answers and the public
total in the root's traffic, so a search that can find nothing fails.

**Not changed: summed regrets.** They are opened with 32 replies, not 32 nonzero regrets. Opening them with the deltas would
drop cohorts without movers from the certificate. By calculation, upward noise that weakens the bound by 0.01% is 1 W
per cohort, which hides no home. Neither was built; the manual states the limit.
