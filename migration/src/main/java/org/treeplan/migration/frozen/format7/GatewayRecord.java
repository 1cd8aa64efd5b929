package org.treeplan.migration.frozen.format7;

/**
 * A standalone gateway. Numbers count from 0 and are never reused.
 *
 * @param address {@code host:port} at which hosts connect
 * @param keyFingerprint identifies its only TLS key
 */
public record GatewayRecord(int number, String name, String address, String keyFingerprint) {}
