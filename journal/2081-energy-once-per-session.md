# 2081: A session gets its energy once

Journal 1881 left two cases in which a described car was planned extra energy, because it might have been driven. Two more model testers then found the cases below on real processes. None of the fixes was retested for an hour.

## What the host cannot know

| Case | Rejected | Chosen |
| --- | --- | --- |
| Bare `charge_now` before the window | Take the night's energy: a member who then drives without reporting it has an empty car. Add it: twice the energy | 400 with both remedies. The page has a button for each |
| Unplugged, and back within the session | The whole energy again: 27.6 of 20 kWh | The session resumes. A drive needs `energy_kwh` |
| The same at an OCPP charger, which cannot state it | Always resume, as I did first: a car that returned at 23:30 got nothing | It resumes only after less than 30 minutes, and only if the departure was seen live |
| A second bare `plugged_in` on a later night | Ignore it: a member who never reports `unplugged` has an empty car | An arrival. With only a departure it gets 400 once the car has been told to charge |
| A charge that was planned while the host was down | Plan it again: a charger with a stored profile has delivered it | It counts, and is reported as `unverified_kwh`. A charger that reports a power loss gets it again. Its meter is not read |
| A lost disk on a date without a result | | There is no backup, so open sessions start anew, as after an expired one. This is an expected failure |

## Wrong instructions

| Finding | Cause | Fix |
| --- | --- | --- |
| 5 kWh at 17:30 cancelled the night's 20 | Any overlap replaced a window | A session records until when it replaces windows. Later ones wait for it |
| An edit of the energy was ignored after `charge_now` | The new session had lost its link to the description | Parts keep the link, and an edit adds the difference |
| An edit split, aborted or repeated a boiler's run | The credit was energy, and a run is a duration | A begun run becomes a session, and stands for the edited window that overlaps its own |
| Unplugging undid a `skip` | Every event replaced the one before | A skip outlasts it |
| A charger's plug-in was lost or repeated | The driver's marker file was on a new or old disk | The driver waits for the backups, for up to 2 minutes, and takes the state from them. A queued stop is a departure |
| An event under a wrong clock lay in the past or the future | It kept the local time | The process applies it again at the time that the monotonic clock gives. A restart before the connection still loses that |
| A lost disk after a restore lost devices | Connected hosts did not store their backups again | The run list has the time of the latest restore |
| A new disk planned last night again | A later date's backup brought the devices first | No first plans for a date whose backup may be unread |
| Tomorrow's power had -7 and 15 kW, and a run counted it | The planner and the editor each read the previous night, and a round can arrive in between | The planner passes the night that it has included |

The last was seen once. Its stored plans had one night in their power and another in their carry-over. `CountedVersionFinder` had a second race with that effect, on a backup that arrives during its search.
Both are fixed, and I do not know which occurred. A test delivers a round in the middle of a submission, and fails without the fix; its first assertion, a range of power, did not. The second race has no test.

## Histories

`DeviceEditHistoryTest` models a car that takes only what it is told while it is there, and knows nothing of sessions. 2 of its first 105 seeds failed: an edit postponed the window while the car was away, and that window's plan then counted as delivered. Of 160 later seeds, one found that lowering and raising the energy after `charge_now` added some, and two a fault of the model. Of 260 more, one found another such fault.

Of 85 new seeds of `DeviceHistoryTest`, 41009 failed, also on d1a85489. A disk from an abandoned branch had a higher request number than the backup, so its record replaced the backup's from that request on. The backup's record now holds until the backup's own time.

A tester then saw a second wrong power of the next date. A new disk gets a date's counted plan before its setpoints, and the next date's carry-over stepped through that night. The step back took the charge for a forecast. Such a night is now skipped.

## Resubmissions

`HomeHistoryTest` had been weakened, because plans that were read and submitted again at 10:10 could start a load at 10:00. Such plans do not ask for a start now, so they must match the instruction until the current second.
"Again" now means any subset of the stored candidates. That also removed the reason why `GET plans` listed all candidates during an opt-out, so it returns one, as release 61810fa6 did. The test compares every elapsed minute again, and seeds 0-99 pass.
