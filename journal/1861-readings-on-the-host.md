# 1861: Readings on the host

## What a PUT replaces

Readings arrive as a whole day from a utility, hourly from an automation, and again after a correction.

| Rule | Failure |
| --- | --- |
| Replace the day | A late afternoon erases the morning |
| Merge values, ignore nulls | A wrong reading cannot be withdrawn |
| **Replace the slots that the rows cover completely** | Rows of 5 minutes must be sent as whole slots |

The last is idempotent, and equals the first for a whole day. The readers of plans were split at the point where rows become slots, so units, signs, time zones and their refusals are shared.
A missing row is a gap only if the distance is a multiple of the step; any other distance is still refused. A meter's register is refused, as for plans: an import register alone omits the export.

## MQTT

Home Assistant has a power sensor, not slots, so the host integrates samples in memory and writes once per slot. A sample holds for 15 minutes, since many sensors publish only changes.
Retained messages are ignored: a sample has no time, and a schedule would undo later corrections at each reconnection.

## The statement outlasts the plans

Plans are deleted after 35 days, so a member who asked for January on 10 February would have lacked five days. The instruction and the default plan are copied beside the readings after two days.

## The forecast is stored once

A forecast that followed the readings would change the tasks' digest with each late reading, revise the plans, and make a counted home wait. So a date gets its forecast with its first plans.
It is stored with the devices, and so backed up, but keeps the time of the member's last change: otherwise an old disk would refuse the newer descriptions in its backup.
Only days that the host has planned count, because on the others the readings include the devices' load without a setpoint to subtract. The forecast's error on real meters has not been measured.
