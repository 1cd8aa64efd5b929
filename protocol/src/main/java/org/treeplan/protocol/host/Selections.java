package org.treeplan.protocol.host;

import java.util.List;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.run.RunRequest;

/** The selections of a host's agents in one committed round, by ascending agent number. */
public record Selections(
    String runId, RunRequest request, int round, boolean isFinal, List<Selection> selections) {}
