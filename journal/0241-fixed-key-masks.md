# 0241: Masks without a key schedule

A reply has three masks, each computed by the member and by a holder. `Cipher.init` was 5.8 s of the hosts' 50 s in a `solve`.

| option | us per mask of 104 words: Java 25 | Java 17 |
| --- | --- | --- |
| AES-CTR, rekeyed for each mask | 0.44-0.92 | 1.8-2.6 |
| A cipher per key, or ChaCha20 | No faster in [0006](0006-cpu-per-agent.md) | |
| **Fixed-key AES** | 0.10-0.13 | 0.13 |

In a `solve`, masks fell from 8.4 to 2.3 s.

The block function is that of `XofFixedKeyAes128` in the IRTF's VDAF draft. The secret is the input, and the AES key is public. This
has a price: it assumes that AES behaves like an ideal cipher, and a guess can be tested against all blocks under one AES key at
once. The AES key therefore changes with run and nonce. It then covers 120,000 masks of 52 blocks, or 2^23, which leaves about 105
bits by our own calculation. AES-CTR with one nonce for 120,000 keys had about 111. A reply needs all three of its keys.

## Other cryptography

| change | its own gain in a `solve`, s of CPU |
| --- | --- |
| HKDF from the JDK's HMAC, which has SHA intrinsics | 1.9 to 0.7 |
| Public keys from BoringSSL | Launcher: about 4.5 to 2.8. None at the hosts, where C2 compiles Bouncy Castle |
| A role checks its key pair only for tasks that use it | At most 1.1; not measured alone |
| BoringSSL between replicas, whose C1 has no AES-GCM intrinsics | gRPC threads: 10.0 to 5.4 |

X25519 takes 38 us, and an agent needs nine. That is 14 s, and the largest item that remains at the hosts.
