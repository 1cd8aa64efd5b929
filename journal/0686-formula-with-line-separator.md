# D8: a formula with a line separator in CSV

**Found by** a model tester of privacy. An id that starts with `=` and contains U+2028 was listed without its apostrophe.

**Cause.** The `.` in `CsvText.FORMULA` matched no line terminator.

**Fix.** It matches every character, so only the start of the text decides.

**Test.** `AgentCsvTest.escapesFormulasReversibly`, whose new case failed before.
