package org.treeplan.protocol.member;

import org.treeplan.core.cost.Objective;

/** The total of a committed round, whose prices a waiting home responds to. */
public record RoundTotal(Objective objective, long[] watts) {}
