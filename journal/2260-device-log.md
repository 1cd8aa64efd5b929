# 2260: Devices are a fold of a log

## Problem

Each event and edit rewrote a list of stored sessions: it cut one, split it, linked the parts, and guessed from the instruction what had been delivered. Two rounds of single fixes left M5, M9, M10 and M11, and two disks could only keep the later list as a whole (H5).

## Choice

A home stores a log of descriptions, deletions, events, chargers' reports and undelivered periods. `EventRules` folds it into one session, one immediate charge, the time from which regular windows apply, and the periods that count for nothing.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What the fold reads | The instruction too. Each read would load up to nine dates, and a restored record would change past decisions | Only the log. A session has the time from which delivery counts, and `DeviceNeeds` subtracts the instruction when it plans. Only `charge_now` logs what was lacking |
| `charge_now` | Splitting the session, which lost its departure | A period beside the session |
| The bound | Dropping old entries. An automation that repeats the energy would push out the departure | A checkpoint after two days or 32 entries. The latest description stays an entry, so an old disk's checkpoint cannot hide an edit |
| A wrong clock | Applying the events again from memory | The entry keeps its id and gets another time. After a restart it is at least not in the future |
| Bare `charge_now` before the window, and a departure alone on a second night | 400 (journal 2081). Home Assistant's button cannot state the energy, and the release accepted both | An extra charge, and an arrival. A full car takes no more |

Format 6 becomes a description and a checkpoint per device. Its digests cannot be computed again, so its plans count as current until the devices change.

## Wrong guesses

`CarHistoryTest` found that my first rules let an immediate charge move the departure, which hid a shortfall. `DeviceHistoryTest` found that `finished` after `unplugged` cancelled a window that applied again, and that a second, smaller `charge_now` dropped the first one's rest.
