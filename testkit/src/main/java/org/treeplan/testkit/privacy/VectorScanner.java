package org.treeplan.testkit.privacy;

import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.treeplan.core.search.SearchState;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.schema.Codec;
import org.treeplan.protocol.schema.MalformedDataException;

/**
 * Finds the unmasked vectors in a message and its checkpoints. It uses reflection, so a new field
 * is audited without a change here.
 */
final class VectorScanner {
  private static final Codec<SearchState> CHECKPOINT = Codec.of(SearchState.class);

  /** A masked word is below this with probability 2^-13. */
  private static final long MAX_UNMASKED_WORD = 1L << 50;

  private record Field(String name, Method accessor) {}

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Arrays.stream(type.getRecordComponents())
              .filter(component -> !component.getType().isPrimitive())
              .map(component -> createField(type, component))
              .toList();
        }
      };

  private final IntPredicate hasSlots;
  private final BiConsumer<String, double[]> consumer;

  /** Passes {@code consumer} each vector whose length {@code hasSlots}, and its field's name. */
  VectorScanner(IntPredicate hasSlots, BiConsumer<String, double[]> consumer) {
    this.hasSlots = hasSlots;
    this.consumer = consumer;
  }

  void scanRecord(Record record) {
    for (Field field : FIELDS.get(record.getClass())) {
      try {
        scanValue(field.name(), field.accessor().invoke(record));
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot read " + field.name(), e);
      }
    }
    if (record instanceof RoundProposal proposal) {
      decodeCheckpoint(proposal.checkpoint()).ifPresent(this::scanRecord);
    }
  }

  private void scanValue(String name, Object value) {
    if (value instanceof Record record) {
      scanRecord(record);
    } else if (value instanceof List<?> list) {
      list.forEach(element -> scanValue(name, element));
    } else if (value instanceof Optional<?> optional) {
      optional.ifPresent(element -> scanValue(name, element));
    } else if (value instanceof long[] words && hasSlots.test(words.length) && !isMasked(words)) {
      consumer.accept(name, Arrays.stream(words).asDoubleStream().toArray());
    } else if (value instanceof int[] integers && hasSlots.test(integers.length)) {
      consumer.accept(name, Arrays.stream(integers).asDoubleStream().toArray());
    } else if (value instanceof float[] floats && hasSlots.test(floats.length)) {
      consumer.accept(
          name, IntStream.range(0, floats.length).mapToDouble(i -> floats[i]).toArray());
    } else if (value instanceof double[] doubles && hasSlots.test(doubles.length)) {
      consumer.accept(name, doubles.clone());
    }
  }

  private static boolean isMasked(long[] words) {
    return Math.abs((double) words[0]) > MAX_UNMASKED_WORD;
  }

  /** A faulty root can send a damaged checkpoint. */
  private static Optional<SearchState> decodeCheckpoint(byte[] bytes) {
    try {
      return Optional.of(CHECKPOINT.decode(bytes));
    } catch (MalformedDataException e) {
      return Optional.empty();
    }
  }

  private static Field createField(Class<?> type, RecordComponent component) {
    Method accessor = component.getAccessor();
    accessor.setAccessible(true);
    return new Field(type.getSimpleName() + "." + component.getName(), accessor);
  }
}
