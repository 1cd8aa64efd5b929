package org.treeplan.protocol.attendance;

/**
 * What a home says in the clear, beside its backup, about its counted plan in a closed run.
 *
 * @param hasRevisedNight whether it follows another load than the counted one after midnight
 */
public record Statement(Deviation deviation, boolean hasRevisedNight) {}
