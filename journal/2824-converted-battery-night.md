# 2824: A battery's night that d1a85489 has converted wrongly (partly open)

- **Found by** a model, while it repaired the deferrable loads (journal 2603).
- **Cause:** the repair compared only deferrable loads.
- **Change:** the host warns if the version from before the freeze and the instruction both state a battery in the night, and differ. None of the fixture's 40 right nights gets that warning.
- **Open:** nothing is repaired. Without that version there may be no warning, and only the log has it if a deferrable load is repaired in the same night.
- **Test:** `ConvertedNightTest.aMovedBatteryIsReported`, and `aMovedBatteryIsRepaired`, which is expected to fail. Both build the converted plans themselves; no directory of that release with a moved battery was tried.
