# 2241: `join --restore` lost the fallback curve

- **Found by** a model tester.
- **Showed as** the standard profile after `enroll remove`, `enroll invite` and `join --restore`.
- **Cause:** only the ledger had the curve.
- **Fix:** `join` writes it to `fallback.json`, and `--restore` sends it again. For a backup of an earlier release, the command says that it has none.
- **Test:** `EnrollmentInputsIT.readsAFallbackCurveOnlyInTheZoneOfTheLedgerAndRestoresIt`.
- **Cost:** one more file in the configuration.
