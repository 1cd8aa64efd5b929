# 3182: Review of the test of a new root's update

`RootTest.aNewRootOpensTheUpdateBeforeItSearchesIfEveryHomeHasReplied` replaced a test that required the roll call to await every home. By itself it is less strict:
the update's wait, which it asserts instead, does not cover pending homes. `searchesWithoutARoundWhileItAwaitsAPendingHomeForALimitedTime` covers those, but takes their count as given.

| what the old test guarded | test now |
| --- | --- |
| A new root's first round counts a slow home | `UpdateOverlapTest.theFirstRoundOfANewRootAndLeaderCountsTheSlowHome` |
| A roll call that overlaps no search awaits every home | `RootTest.aNewRootOfAPriceRunAwaitsEveryHomeInItsRollCall` |

Both pass without a change of the product.
