# 0346: A stable device id in Home Assistant

**Problem.** The device id was `treeplan_NUMBER`, and a new enrollment has a new number. After "Billed energy changes", Mosquitto held 10
discovery topics instead of 5: two devices with one name, and automations bound to the dead one.

| option | verdict |
| --- | --- |
| Derive the id from the agent's id | Simplest, but it renames the released topics and `unique_id` values of every existing home once |
| The ledger remembers an id's first number | It must forget removed homes |
| Copy it with `--restore` | Misses a lost secret, and the documented procedure had no `--restore` |
| **Adopt the id of the retained document with the same device name** | Chosen: 5 topics with the same `unique_id` values, and no change for other homes |

Of several documents the highest number wins, because a home that already has two devices uses the later one. The others are deleted.

Adoption alone fails if the broker loses its retained messages while the host is down, so the choice is stored in the data directory.
If they are lost between the two enrollments, nothing knows the old number, and the home gets a new device.

MQTT does not mark the last retained message. The host waits one poll interval (2 s) after the SUBACK, which delays its first discovery by that much.
