package org.treeplan.migration.frozen.format7;

/**
 * A replica of the ledger. Numbers count from 0 and are never reused, so a replica that moves gets
 * another number. Each address is {@code host:port}.
 */
public record ReplicaRecord(
    int number, String apiAddress, String transportAddress, String raftAddress) {}
