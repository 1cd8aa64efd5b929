# 2616: Where a device write's time goes (K52)

In process, with 12 devices, two results and a home's compiler and young generation, a `PUT` takes about 0.2 s of CPU, and 0.45 s while the cores are shared.
In 40 samples, a third were in writing the candidates' curves, where each elapsed minute searched all tasks. That is now an array copy.

| Median of 21 writes, ms of CPU, alternating | 1 | 2 | 3 |
| --- | --- | --- | --- |
| Before | 250 | 210 | 200 |
| After | 210 | 180 | 230 |

The gain is within the noise. In 151 samples afterwards, no method stands out: a third derive instructions, a fifth derive candidates' curves, and young collections take about a quarter of the time.
Keeping the curves by soft references gave 180 ms in one run, and was not adopted, because an idle host would hold them. The cost after 40 deletions was not measured. K52 stays open.
