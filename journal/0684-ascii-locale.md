# F6: a non-ASCII id in the C locale

**Found by** a model tester of the inputs. Under `LC_ALL=C`, `enroll invite Zoë` enrolled an id with U+FFFD.

**Cause.** The JVM decodes its arguments in the locale's charset, before any of our code runs.

**Fix.** The launcher sets `LC_ALL=C.UTF-8` if the charset is ASCII. A system without that locale was not tested.

**Test.** `EnrollmentInputsIT.launcherKeepsANonAsciiArgumentInTheCLocale`, which failed before.

**Cost.** One call of `locale` per start.
