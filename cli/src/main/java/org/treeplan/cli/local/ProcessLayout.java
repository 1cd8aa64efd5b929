package org.treeplan.cli.local;

/**
 * How the hosts, standalone gateways and replicas of a local cluster are divided among processes.
 */
public record ProcessLayout(
    int hostProcessCount, int gatewayCount, int gatewayProcessCount, int replicaProcessCount) {}
