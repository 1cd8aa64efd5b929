# 2164: A burst of MQTT readings stored 8 of 30 dates

**Found by** a model tester. An automation that uploaded a month lost all but 8 dates.

**Cause.** The queue against loops held 8 raw messages of any date.

**Fix.** Messages are parsed on arrival. The queue holds 8 per date and 1,024 in all.

**Test.** `MeterRoutesTest.aBurstOfMqttReadingsStoresEveryDate`.
