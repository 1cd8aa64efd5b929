# 0237: MQTT for Home Assistant

The client is HiveMQ's, which uses the Netty that a host already has. Paho was not tried. The client's default scheduler started about 22 threads on 32 cores, so it gets a single one.

| A home's host, `-Xmx32m`, 3 starts each | Resident | MQTT classes loaded |
| --- | --- | --- |
| Without `mqtt.json` | 135 MB | 0 |
| With it | 144-145 MB | 909 |

## Unavailable rather than stale

Retained states with a last will are the usual design. But a broker that crashes sends no will, and restores `online` and
the last power from its disk. So states and their availability are not retained, expire after 90 s, and are repeated every 30 s.
The discovery documents use no templates, because those could not be tested.

The publisher polls the instructions every 2 s. Events would need four sources: plans, rounds, the connection and the clock.

## What was checked

Home Assistant could not be installed: neither pip nor conda-forge offered it here. `MqttIT` reads entities from Mosquitto through their
discovery documents. The REST recipe's templates were rendered with Jinja2 on a real host's response, and the evcc filter with gojq.
