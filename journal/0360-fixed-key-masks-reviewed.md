# 0360: Masks keep fixed-key AES

**Problem.** Masks use the block function of `XofFixedKeyAes128` ([0241](0241-fixed-key-masks.md)). The VDAF draft says that it is
"NOT RECOMMENDED to use this XOF for any other purpose" than its own IDPF, and our docs cited the draft without saying so.

The draft gives its reason under "Safe Usage of XOFs". Its other analyses model an XOF as a random oracle, which this one is not. The
IDPF's privacy needs only a pseudorandom generator, and `H(r ^ 1) || H(r ^ 2) || ...` is one if `H` is correlation robust. For that
it cites Guo, Katz, Wang and Yu (2020). I read the draft, not that paper.

| what the draft's argument needs | a mask |
| --- | --- |
| The seed is uniform and secret | 128 bits of HKDF over an X25519 secret. Nobody chooses it, and keys are unrelated |
| The output only has to be pseudorandom | It is a one-time pad. No commitment, challenge or proof is derived from it. The residuals are linear in it, and detect damage, not lies |
| AES behaves as an ideal cipher | The same assumption. It is stronger than the one of AES-CTR |
| An AES key per report, for concrete security | One per iteration: 2^23 blocks at 40,000 homes, so about 2^105 operations for one key of any home. A reply needs three keys |

| option | us per mask on Java 17, from 0241 | us per reply, six masks | verdict |
| --- | --- | --- | --- |
| AES-CTR, rekeyed for each mask | 1.8-2.6 | 11-16 | About half of today's whole 23 us per agent and iteration, for about 6 more bits |
| **Fixed-key AES** | 0.13 | 0.8 | Kept. docs/privacy.md states the assumption |
