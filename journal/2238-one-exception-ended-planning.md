# 2238: One exception ended all planning

- **Found by** a model tester, by reading.
- **Showed as** no case.
- **Cause:** a `ScheduledExecutorService` cancels a periodic task that throws.
- **Fix:** `MaintenanceTimer` logs the exception and runs the task again. A home whose planning throws no longer stops the others of its host.
- **Test:** `MaintenanceTimerTest`.
- **Cost:** none.
