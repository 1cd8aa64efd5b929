# 2388: A wrong charger password was reported nowhere

Found by a model tester (O8).

- **Symptom:** The handshake failed without a log line or a warning.
- **Cause:** The refusal was only thrown, and the library refused wrong lengths before the host saw them.
- **Fix:** The host logs it and warns. It also accepts the bytes of a hexadecimal password.
- **Test:** `OcppHandshakeTest`.
- **Cost:** None measured.
