package org.treeplan.node.hostapi;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.treeplan.protocol.host.Instruction;
import org.treeplan.protocol.member.Candidates;

/**
 * The latest results of the protocol's rule. One request asks for the same ones dozens of times,
 * and each resolves a token. They last until the next garbage collection, so an idle host keeps
 * none. Thread-safe.
 */
final class InstructionCache {
  private static final int MAX_ENTRY_COUNT = 16;

  private record Entry(List<?> inputs, Candidates candidates, Optional<Instruction> instruction) {
    @SuppressWarnings("ReferenceEquality")
    boolean matches(List<?> otherInputs, Candidates otherCandidates) {
      return inputs.size() == otherInputs.size()
          && IntStream.range(0, inputs.size())
              .allMatch(index -> inputs.get(index) == otherInputs.get(index))
          && candidates.plans() == otherCandidates.plans()
          && candidates.hasSameContent(otherCandidates);
    }
  }

  private WeakReference<Deque<Entry>> recentEntries = new WeakReference<>(null);

  /** {@code inputs} are all other immutable objects that {@code compute} depends on. */
  Optional<Instruction> getInstruction(
      List<?> inputs, Candidates candidates, Supplier<Optional<Instruction>> compute) {
    return findEntry(inputs, candidates)
        .orElseGet(() -> addEntry(new Entry(inputs, candidates, compute.get())))
        .instruction();
  }

  private synchronized Optional<Entry> findEntry(List<?> inputs, Candidates candidates) {
    return Optional.ofNullable(recentEntries.get())
        .flatMap(
            entries ->
                entries.stream().filter(entry -> entry.matches(inputs, candidates)).findFirst());
  }

  private synchronized Entry addEntry(Entry entry) {
    Deque<Entry> entries = recentEntries.get();
    if (entries == null) {
      entries = new ArrayDeque<>();
      recentEntries = new WeakReference<>(entries);
    }
    entries.addFirst(entry);
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.removeLast();
    }
    return entry;
  }
}
