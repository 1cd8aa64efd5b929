# 1650: Device entities and commands over MQTT

## Problem

A described device was visible over MQTT only as a key in the attribute `setpoints`, and no event could be sent. An event is not idempotent:
`plugged_in` with 11 kWh, applied again an hour later, plans 11 kWh on top of what the car has got. MQTT has three ways to deliver it twice.

| Source of a second copy | Options | Chosen |
| --- | --- | --- |
| The broker's queue (QoS 1, persistent session) | Command ids; a clean session at QoS 0 | The clean session. A "charge now" from hours ago is not the member's wish either, and the buttons are unavailable meanwhile |
| A retained message, at each subscription | Apply it if it differs from the last one; refuse it | Refuse and delete it. Its age is unknown, and MQTT 3.1.1 flags exactly these copies |
| The sender, such as an automation that fires when Home Assistant starts | Ids that the sender supplies; a file of recent payloads; a comparison with the stored session | The comparison. A button's payload is constant, so it has no id, and the session is already durable and backed up |

The comparison has a limit. `plugged_in`, `charge_now` and the first command again is a new event, because that sequence is also how a member cancels "charge now".

Commands are off by default: on a broker without access control, every client could start the charger. The host subscribes even then, so that it can log why nothing happens.

## Deleting entities

A list of published devices on disk would be lost with the disk. The host instead subscribes to one marker entity, `dispatching`, and deletes every group of its agents that has no description.
The marker is published first and deleted last. A subscription to all discovery topics was rejected, since it would download every other integration's documents.

## What was checked

`MqttDevicesIT` uses Mosquitto and reads topics and payloads from the discovery documents. Home Assistant itself was not run.
