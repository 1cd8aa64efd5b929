package org.treeplan.node.plans;

import java.util.List;

/** The part of a {@link SegmentFile}'s entry that follows the plan set. */
record VersionDetails(List<Submission.Annotation> annotations, VersionTerms terms) {}
