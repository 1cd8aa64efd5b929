# Sessions count what was delivered

A model tester's first hour on described devices found twelve wrong instructions, losses and false sentences. Most had one of three causes.

**A task assumed the past.** The part of a session after the next noon was its energy minus full power until then, so a changed limit gave 95 or 28 of 60 kWh. Explicit plans of an adjacent date were ignored, so a car got 29.6 of 14.8 kWh.
`DayTasks` now reads the record and those plans, and plans only the rest. The planner's exception for dates next to explicit plans is gone.
Dropping the whole session beside explicit plans was simpler, but would leave a car empty if they only switch it off in the morning.

**An event copied the description.** A bare plug-in froze the energy and the departure, a new departure charged again, and a short `charge_now` cancelled the night.
A session now knows which values an event has stated, and `charge_now` splits off only its own energy. The extended `DeviceHistoryTest` found that two such events in a row lost up to one minute's energy.

**The newer file won as a whole.** One plug-in on an old disk deleted the backup's devices. Descriptions, events and forecasts now merge one by one.
A device that is added before the backup is read could take another's setpoint, and its record with it. Renumbering it later would repeat its run, so it gets 503 until then.

## `finished` before a window

A late report of the last run and an early one of the next look the same. A threshold in hours or a rule by calendar date would guess, and a wrong guess cancels a run. So `finished` gets 409 there, and the new event `skip` says what is meant.

## A car that may have been driven

A second tester expected one charge after `charge_now` before the window, and after a short unplugging. The host cannot know whether the car was driven in between. A full car takes no more, but an empty one misses its departure, so both stay and are documented.
An edit that postpones an open window did charge again, and now keeps the delivered energy as a credit.

## A falling request number

Seed 30018 changed an elapsed setpoint. A fast clock had raised a date's request number. A request on an old disk then lowered it, so an even older copy seemed to be the latest. A restore now numbers the disk's later request after the backup's.

## Checks

| | Result |
| --- | --- |
| `DescribedHomesIT`, 200 homes for seven days across the spring change, with a restart of the ledger and of a third of the homes before each run | All `selected`, seven exact totals, and 1,400 sessions with their energy. 209 s on three shared cores |
| `DeviceNightIT`: a plug-in at 21:00, a host that is down from 22:00 to 00:30, and `charge_now` at 03:00 | The charger's profiles deliver 44 + 5 kWh, and MQTT has the same power at each step |
| A `PUT` that revises three dates of a home with three devices, 60 times on shared cores, with the C1 compiler | Median 146 ms; 149 ms with `InstructionCache`, at 153 and 138 ms of CPU. One run each, so no gain is shown |
