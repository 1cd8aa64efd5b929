# 0510: Setpoints follow the power (B6)

**Found.** Model testers of the household interfaces and of inputs. A later start set a running charger to 0 W or shifted a payload by 14 hours. A
revision until midnight deleted the night's setpoint, and a moved night charge was on twice.

**Cause.** The power was filled, overlaid and carried over, but the setpoints only overlaid, and only within their own length.

**Fix.** `Setpoints.keepSlots` serves the late start, the fixed slots and the served record alike, and extends a series. A load is carried into the
next day unless that day's power, allowing for its battery, lacks it ([0529](0529-regressions-of-the-record.md)).

**Test.** The first four tests of `RevisedPlansTest`.
