# The repeat of an abandoned amendment dropped its cap

**Found by** a model tester of the operator's tools. The printed repeat command gave 7,300 W under a cap of 4,500 W, with exit status 0.

**Cause.** An abandoned run hides the date's result, and settings were inherited only from a result.

**Fix.** The repeat inherits from the hidden result, or from its abandoned amendment. At first it inherited from any abandoned run, and a model tester lost a cap to a `--fresh` experiment, and a new schedule's cap to a first run.
Stored inputs take precedence only if no run of the date has them. Otherwise they would undo the cap of an amendment, which ignores them.

**Test.** `InheritedSettingsTest.inheritsFromAnAmendmentThatARestoreHasAbandoned`, which fails without the fix. **Cost:** dropping those limits takes `--no-limits`.
