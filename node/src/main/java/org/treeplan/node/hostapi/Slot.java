package org.treeplan.node.hostapi;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.Map;

/** The planned mean power, and each device's setpoint, from {@code start} until {@code end}. */
public record Slot(
    Instant start,
    Instant end,
    int watts,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Number> setpoints) {}
