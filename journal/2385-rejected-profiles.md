# 2385: A rejected profile was only logged

Found by a model tester (O5).

- **Symptom:** A charger that takes only whole amperes charged without a limit. After a CALLERROR, an outdated 0 A stayed.
- **Cause:** There was no second form of the profile, and only the status `Rejected` cleared the old one.
- **Fix:** The host retries with whole amperes. After any failure it clears its profile and warns.
- **Test:** `ChargerFaultsTest`.
- **Cost:** Such a charger draws up to 1 A more than planned, and gets two requests per change.
