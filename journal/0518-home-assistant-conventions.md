# 0518: Two conventions of Home Assistant (F6, F7)

**Found.** Model testers of inputs and of the household interfaces. Discovery was not repeated with a custom prefix, and the plan id `None` reset the
sensor.

**Cause.** The birth topic does not follow the discovery prefix, and some states are reserved.

**Fix.** The host subscribes to both status topics, and publishes `plan INDEX` for a reserved id.

**Test.** `HomeDeviceIT.publishesUnderACustomPrefixUntilItIsRevoked`.
