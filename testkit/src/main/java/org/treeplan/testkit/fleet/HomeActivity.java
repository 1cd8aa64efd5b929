package org.treeplan.testkit.fleet;

/**
 * What one home has done since a measurement began. Times are milliseconds since then.
 *
 * @param answerMillis when it answered each poll
 * @param backupMillis when it first sent its backup, or -1
 * @param storedMillis when it wrote the final round
 * @param byteCount sent and received, without TLS and TCP overhead
 * @param messageCount sent and received
 */
public record HomeActivity(
    int[] answerMillis, int backupMillis, int storedMillis, long byteCount, long messageCount) {}
