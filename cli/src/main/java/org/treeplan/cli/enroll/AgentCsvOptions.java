package org.treeplan.cli.enroll;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.enrollment.EnrollmentBodies.Invitee;
import org.treeplan.node.series.DecimalSeparator;
import picocli.CommandLine.Option;

/** The picocli mixin of the commands that read an {@link AgentCsv}. */
final class AgentCsvOptions {
  @Option(
      names = "--csv",
      paramLabel = "FILE",
      description = "A list of homes, with the columns agent_id and daily_kwh or annual_kwh.")
  private @Nullable Path file;

  @Option(
      names = "--decimal",
      paramLabel = "point|comma",
      description = "Its decimal separator, needed only if values such as 3.500 are ambiguous.")
  private @Nullable DecimalSeparator decimal;

  boolean hasFile() {
    return file != null;
  }

  List<Invitee> readAgents() throws IOException {
    return AgentCsv.readAgents(Objects.requireNonNull(file), decimal);
  }
}
