package org.treeplan.protocol.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.Sealed;
import org.treeplan.protocol.token.LinearChecksum;
import org.treeplan.protocol.topology.CohortTree;

/** Carries one iteration's pools and sealed reports up the tree of collectors. */
final class ReportTree {
  /** Half of what fits, because a counted plan may be from before a limit was lowered. */
  private static final long MAX_NARROW_LIMIT_WATTS = Integer.MAX_VALUE / 4;

  /** The input that has reached one collector. */
  private record Node(
      List<RoleTask.MaskedPool> pools,
      List<Sealed> reports,
      List<RoleTask.PoolChecksum> checksums) {}

  private final IterationContext context;
  private final CohortTree tree;
  private final Optional<Signal> signal;
  private final Map<Integer, Optional<Party>> collectors = new HashMap<>();

  private final Map<Integer, Node> nodes = new TreeMap<>();

  ReportTree(IterationContext context, Optional<Signal> signal, Party root) {
    this.context = context;
    this.signal = signal;
    tree = context.layout().getTree();
    collectors.put(0, Optional.of(root));
  }

  Optional<Party> findCollector(int cohort) {
    return collectors.computeIfAbsent(cohort, this::chooseCollector);
  }

  private Optional<Party> chooseCollector(int cohort) {
    boolean isUpdate = context.poll().kind() == IterationKind.UPDATE;
    return context
        .layout()
        .chooseCollector(cohort, agent -> !isUpdate || !context.run().updateOpeners.get(agent))
        .or(() -> context.layout().chooseCollector(cohort));
  }

  /** Adds a released pool, less the standard profiles that its whole plans replace. */
  void addPool(Pool pool, long[] replacedProfiles) {
    long[] words =
        Aggregate.sum(pool.cohorts().stream().map(checked -> checked.sum().words()).toList());
    for (long[] remainder : pool.remainders()) {
      Arrays.setAll(words, index -> words[index] - remainder[index]);
    }
    collectors.put(pool.node(), Optional.of(pool.collector()));
    Node node = getNode(pool.node());
    if (pool.opensDelta()) {
      long checksum = -LinearChecksum.compute(replacedProfiles);
      for (CheckedSum checked : pool.cohorts()) {
        checksum += checked.sum().tokens().sumBlindedChecksums();
        checksum -= context.tokens().select(checked.sum().agents()).sumBlindedChecksums();
      }
      IntStream.range(0, replacedProfiles.length)
          .forEach(slot -> words[slot] -= replacedProfiles[slot]);

      node.checksums()
          .add(
              new RoleTask.PoolChecksum(
                  pool.getNumber(),
                  checksum,
                  CheckedSum.sumSizes(pool.cohorts()).moverCount(),
                  pool.cohorts().stream().mapToInt(checked -> checked.sum().cohort()).toArray()));
    } else {
      ReplyLayout.clearDeltaSection(words);
    }
    int memberCount =
        pool.cohorts().stream().mapToInt(checked -> checked.sum().agents().length).sum();
    node.pools()
        .add(
            RoleTask.MaskedPool.create(
                pool.getNumber(), words, countNarrowWords(pool), memberCount, pool.masks()));
  }

  /** A move changes a slot by at most twice the member's power limit. */
  private int countNarrowWords(Pool pool) {
    Attendance attendance = context.run().attendance;
    return context.poll().kind() == IterationKind.MOVE
            && pool.streamAgents().mapToLong(attendance::getPowerLimitWatts).sum()
                <= MAX_NARROW_LIMIT_WATTS
        ? context.rules().slotCount()
        : 0;
  }

  /** Asks the collectors at {@code height} for the approved change of their subtrees. */
  void requestFeedback(int height, Consumer<Map<Integer, long[]>> onFinished) {
    Map<Integer, long[]> feedback = new HashMap<>();
    callCollectors(
        streamNodes(height).toList(),
        cohort -> Optional.empty(),
        RoleResult.Feedback.class,
        (cohort, result) -> {
          if (result.delta().length == Aggregate.getWidth(context.rules().slotCount())) {
            feedback.put(cohort, result.delta());
          }
        },
        () -> onFinished.accept(feedback));
  }

  /** Passes the reports of the collectors at {@code height} to their parents. */
  void requestReports(int height, Runnable onFinished) {
    consultWitnesses(height, () -> reportToParents(height, onFinished));
  }

  /**
   * Has each collector that the root has accused report to another candidate of its node, which
   * then takes over. That witness accuses it too, or passes the report on.
   */
  private void consultWitnesses(int height, Runnable onFinished) {
    Set<Integer> accused = context.run().attendance.findAccusedByRoot();
    IntFunction<Optional<Party>> findWitness =
        cohort -> context.layout().chooseCollector(cohort, agent -> !accused.contains(agent));
    Map<Integer, Party> witnesses = new TreeMap<>();
    streamNodes(height)
        .filter(cohort -> cohort != 0)
        .filter(cohort -> accused.contains(findCollector(cohort).orElseThrow().agent()))
        .forEach(
            cohort -> findWitness.apply(cohort).ifPresent(party -> witnesses.put(cohort, party)));
    Map<Integer, Node> witnessed = new HashMap<>();
    callCollectors(
        List.copyOf(witnesses.keySet()),
        cohort -> Optional.ofNullable(witnesses.get(cohort)),
        RoleResult.SealedOutput.class,
        (cohort, output) ->
            witnessed.put(
                cohort,
                new Node(
                    List.of(), List.of(labelReport(cohort, output)), getNode(cohort).checksums())),
        () -> {
          nodes.keySet().removeAll(witnesses.keySet());
          nodes.putAll(witnessed);
          witnesses.forEach((cohort, witness) -> collectors.put(cohort, Optional.of(witness)));
          onFinished.run();
        });
  }

  private Sealed labelReport(int cohort, RoleResult.SealedOutput output) {
    return new Sealed(findCollector(cohort).orElseThrow().agent(), cohort, output.ciphertext());
  }

  private void reportToParents(int height, Runnable onFinished) {
    IntFunction<Optional<Party>> findParent = cohort -> findCollector(tree.getParent(cohort));
    callCollectors(
        streamNodes(height)
            .filter(cohort -> cohort != 0 && findParent.apply(cohort).isPresent())
            .toList(),
        findParent,
        RoleResult.SealedOutput.class,
        (cohort, output) -> {
          Node parent = getNode(tree.getParent(cohort));
          parent.reports().add(labelReport(cohort, output));
          parent.checksums().addAll(getNode(cohort).checksums());
        },
        onFinished);
  }

  Optional<RoleTask.Collect> findRootTask() {
    return nodes.containsKey(0) ? Optional.of(createTask(0, Optional.empty())) : Optional.empty();
  }

  private <T extends RoleResult> void callCollectors(
      List<Integer> cohorts,
      IntFunction<Optional<Party>> findRecipient,
      Class<T> resultType,
      BiConsumer<Integer, T> onResult,
      Runnable onFinished) {
    context.callAll(
        CoordinatedRun.Step.COLLECT,
        cohorts.stream()
            .map(
                cohort ->
                    new RoleCalls.Assignment(
                        findCollector(cohort).orElseThrow(),
                        createTask(cohort, findRecipient.apply(cohort))))
            .toList(),
        resultType,
        results -> {
          for (int index = 0; index < cohorts.size(); index++) {
            int cohort = cohorts.get(index);
            results.get(index).ifPresent(result -> onResult.accept(cohort, result));
          }
          onFinished.run();
        });
  }

  /** Outside a classic run, all nodes of one depth report together. */
  private Stream<Integer> streamNodes(int height) {
    boolean isClassic = context.run().spec.request().search().isClassic();
    return nodes.keySet().stream()
        .filter(
            cohort ->
                height
                    == (isClassic
                        ? tree.getHeight(cohort)
                        : tree.getHeight(0) - tree.getDepth(cohort)));
  }

  private RoleTask.Collect createTask(int cohort, Optional<Party> parent) {
    Node node = getNode(cohort);
    return new RoleTask.Collect(
        context.createScope(cohort),
        context.poll().kind(),
        signal,
        List.copyOf(node.pools()),
        List.copyOf(node.reports()),
        List.copyOf(node.checksums()),
        parent);
  }

  private Node getNode(int cohort) {
    return nodes.computeIfAbsent(
        cohort, unused -> new Node(new ArrayList<>(), new ArrayList<>(), new ArrayList<>()));
  }
}
