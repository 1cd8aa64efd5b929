package org.treeplan.node.ledgerapi;

import org.treeplan.node.config.ClusterConfig;

/** The response of {@code POST /v1/replicas}: what the replica's {@code ledger.json} needs. */
public record NewReplica(int number, ClusterConfig cluster) {}
