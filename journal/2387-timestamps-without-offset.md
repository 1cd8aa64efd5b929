# 2387: A timestamp without an offset failed every status

Found by a model tester (O7).

- **Symptom:** The host answered with a CALLERROR, and never learned of the car.
- **Cause:** The library parses only timestamps with an offset.
- **Fix:** Such a timestamp is replaced before parsing, and dates nothing, because its zone is unknown.
- **Test:** `OcppHandshakeTest`, and the unusable timestamps of `ChargerHistoryTest`.
- **Cost:** The server is assembled from the library's parts.
