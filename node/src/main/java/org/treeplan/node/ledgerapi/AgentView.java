package org.treeplan.node.ledgerapi;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;

/**
 * A home's part in a run, as JSON. It holds no plan data.
 *
 * @param lastSeen the last contact in this run or an earlier one
 * @param version of the host's software: the current one while it is connected, otherwise that at
 *     {@code lastSeen}
 * @param missedDays consecutive delivery days without a plan, up to this run; only on request
 * @param reason explains {@code status}; only on request
 */
public record AgentView(
    String agentId,
    String status,
    @Nullable OffsetDateTime lastSeen,
    @Nullable String version,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer missedDays,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String reason) {}
