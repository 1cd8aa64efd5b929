package org.treeplan.cli.enroll;

import org.treeplan.node.enrollment.EnrollmentToken;
import picocli.CommandLine.Option;

/** The picocli mixin of the commands that issue one-time tokens. */
final class ValidityOption {
  @Option(
      names = "--valid-days",
      paramLabel = "N",
      description = "Days until a token expires (default: ${DEFAULT-VALUE}).")
  private int validDays = EnrollmentToken.DEFAULT_VALID_DAYS;

  String toQuery() {
    return "?valid_days=" + validDays;
  }
}
