package org.treeplan.cli.local;

/**
 * How the hosts and standalone gateways of a local cluster are divided among processes. Each
 * replica has its own.
 */
public record ProcessLayout(int hostProcessCount, int gatewayCount, int gatewayProcessCount) {}
