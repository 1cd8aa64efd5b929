package org.treeplan.testkit.history;

import java.util.List;

/** The names of all hosts, and the recorded operations in any order. */
record History(List<String> hosts, List<Operation> operations) {}
