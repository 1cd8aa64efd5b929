# The default schedule logged a stall every day (W13)

**Found by** a model tester.

**Symptom.** A run that waited for its gate logged that round 0 would become final, and met the condition of `TreeplanNotConverging`.

**Cause.** Both measured from round 0.

**Fix.** Both measure from the gate closure, which is now a gauge. A gate that many offline homes postpone still warns.

**Test.** `RunLoggerTest`, and the alert rules' test.
