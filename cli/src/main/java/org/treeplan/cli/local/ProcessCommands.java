package org.treeplan.cli.local;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.treeplan.node.enrollment.Provisioner.ProcessDirectory;

/** Builds the command lines of a local cluster, with JVM options for a shared machine. */
final class ProcessCommands {
  private static final long BASE_HEAP_BYTES = 256 << 20;
  private static final long HOST_HEAP_BYTES_PER_AGENT = 8 << 10;
  private static final long REPLICA_HEAP_BYTES_PER_AGENT = 8 << 10;
  private static final long GATEWAY_HEAP_BYTES_PER_AGENT = 2 << 10;

  /** Plans exist in several copies while a host parses, encodes and stores them. */
  private static final int PLAN_HEAP_FACTOR = 2;

  /**
   * With the default inlining limits, C2 takes a quarter of a first run's CPU
   * (journal/0006-cpu-per-agent.md). The nodes of one JVM run the same loops at the same time, and
   * contend for their branch counters (journal/0400-cold-solve.md).
   */
  private static final List<String> JIT_OPTIONS =
      List.of(
          "-XX:FreqInlineSize=80",
          "-XX:InlineSmallCode=700",
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-C1ProfileBranches",
          "-XX:-C1ProfileCalls",
          "-XX:-C1ProfileInlinedCalls");

  private final ClusterSpec spec;

  ProcessCommands(ClusterSpec spec) {
    this.spec = spec;
  }

  List<String> createReplicaCommand(List<ProcessDirectory> directories) {
    return createCommand(
        "ledger",
        directories,
        REPLICA_HEAP_BYTES_PER_AGENT * spec.plans().agents().size() * directories.size());
  }

  List<String> createGatewayCommand(List<ProcessDirectory> directories) {
    return createCommand(
        "gateway", directories, GATEWAY_HEAP_BYTES_PER_AGENT * spec.plans().agents().size());
  }

  List<String> createHostCommand(List<ProcessDirectory> directories) {
    PlanDirectory plans = spec.plans();
    long heapBytes =
        HOST_HEAP_BYTES_PER_AGENT * plans.agents().size()
            + (PLAN_HEAP_FACTOR + spec.dayCount()) * plans.valueCount() * Integer.BYTES;
    List<String> command =
        createCommand("host", directories, heapBytes * directories.size() / spec.hostCount());

    command.addAll(plans.origin().listHostArguments());
    Collections.addAll(command, "--slot-count", Integer.toString(plans.slotCount()));
    spec.listDates().forEach(date -> Collections.addAll(command, "--date", date.toString()));
    return command;
  }

  private List<String> createCommand(
      String subcommand, List<ProcessDirectory> directories, long dataHeapBytes) {
    ProcessDirectory directory = directories.get(0);
    List<String> jvmOptions =
        computeJvmOptions(
            subcommand.equals("ledger") && directories.size() > 1
                ? spec.hostCount()
                : directories.size(),
            BASE_HEAP_BYTES + dataHeapBytes);
    // With a million agents, the parallel collector's pauses exceed the election timeout.
    boolean needsShortPauses = !subcommand.equals("host") && spec.layout().gatewayCount() > 0;
    jvmOptions.add(needsShortPauses ? "-XX:+UseG1GC" : "-XX:+UseParallelGC");
    jvmOptions.addAll(JIT_OPTIONS);
    jvmOptions.addAll(
        ClassArchives.createJvmOptions(
            subcommand, spec.jvmOptions().contains(ClassArchives.RECORD_OPTION)));
    jvmOptions.addAll(spec.jvmOptions());
    List<String> command = JavaCommand.createCliCommand(jvmOptions);
    command.add(subcommand);
    Collections.addAll(command, "--config", directory.getConfigDirectory().toString());
    Collections.addAll(command, "--data-dir", directory.getDataDirectory().toString());
    for (ProcessDirectory other : directories.subList(1, directories.size())) {
      Collections.addAll(command, "--extra-config", other.getConfigDirectory().toString());
    }
    if (spec.enablesFaultInjection()) {
      command.add("--enable-fault-injection");
    }
    return command;
  }

  private List<String> computeJvmOptions(int nodeCount, long heapBytes) {
    int processorCount =
        Math.max(
            2,
            Runtime.getRuntime().availableProcessors()
                * nodeCount
                / (spec.hostCount() + spec.replicaCount()));
    List<String> options =
        new ArrayList<>(
            List.of(
                "-XX:ActiveProcessorCount=" + processorCount,

                // The default causes two full collections while the classes load.
                "-XX:MetaspaceSize=256m",
                "-D" + ParentWatchdog.EARLY_START_PROPERTY + "=true",
                "-XX:+ExitOnOutOfMemoryError"));
    // Either size from the user replaces both, because a JVM does not start if -Xms exceeds -Xmx.
    if (spec.jvmOptions().stream().noneMatch(option -> option.matches("-Xm[sx].*"))) {
      long heapMebibytes = heapBytes >> 20;

      options.add("-Xms" + heapMebibytes / 2 + "m");
      options.add("-Xmx" + 2 * heapMebibytes + "m");
    }
    return options;
  }
}
