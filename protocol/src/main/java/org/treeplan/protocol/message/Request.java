package org.treeplan.protocol.message;

/** A call to the ledger, answered with a {@link Reply}. */
public sealed interface Request permits Command, Query {}
