package org.treeplan.testkit.simulation.device;

import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.RoundMask;
import org.treeplan.testkit.simulation.Observer;

/**
 * Builds a message of every type that the sealed interfaces permit. It reuses the latest values on
 * the network, so that ids, epochs and grants are valid and only the sender is wrong.
 */
final class MessageSamples implements Observer {
  /** A mask is on the network only after a failure, and an empty seed is invalid. */
  private final Map<Class<?>, Object> latestByType =
      new HashMap<>(Map.of(RoundMask.class, RoundMask.create(new SplittableRandom(0))));

  private final Map<String, Object> latestByName = new HashMap<>();
  private final Map<Class<?>, Object> unindexedByType = new LinkedHashMap<>();

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    Object body = message instanceof Message.Forwarded forwarded ? forwarded.call() : message;
    if (body instanceof Call.RoleRequest request) {
      body = request.task();
    } else if (body instanceof Call.RoleResponse response) {
      body = response.result();
    }
    unindexedByType.remove(body.getClass());
    unindexedByType.put(body.getClass(), message);
  }

  @Override
  public void onCommit(Command command, Reply reply, byte[] entry) {
    indexFields(command);
  }

  /** Returns one value per subtype of {@code type}, and of each sealed component in those. */
  <T> List<T> createAll(Class<T> type) {
    unindexedByType.values().forEach(this::indexFields);
    unindexedByType.clear();
    return streamVariants(type).map(type::cast).toList();
  }

  private void indexFields(Object sample) {
    for (RecordField field : RecordField.listFields(sample)) {
      if (field.value() instanceof Record) {
        latestByType.put(field.value().getClass(), field.value());
      }
      latestByName.put(field.path().substring(field.path().lastIndexOf('.') + 1), field.value());
    }
  }

  private Stream<Object> streamVariants(Class<?> type) {
    if (type.isSealed()) {
      return Arrays.stream(type.getPermittedSubclasses()).flatMap(this::streamVariants);
    }
    Object sample = createValue(type);
    return Arrays.stream(type.getRecordComponents())
        .filter(component -> component.getType().isSealed())
        .findFirst()
        .map(
            component ->
                streamVariants(component.getType())
                    .map(
                        variant ->
                            RecordField.replaceField(sample, "." + component.getName(), variant)))
        .orElseGet(() -> Stream.of(sample));
  }

  private Object createComponent(RecordComponent component) {
    Object latest = latestByName.get(component.getName());
    return component.getType().isPrimitive()
            && MethodType.methodType(component.getType()).wrap().returnType().isInstance(latest)
        ? latest
        : createValue(component.getType());
  }

  private Object createValue(Class<?> type) {
    if (type.isRecord()) {
      return latestByType.containsKey(type)
          ? latestByType.get(type)
          : RecordField.createRecord(type, this::createComponent);
    } else if (type.isEnum()) {
      return type.getEnumConstants()[0];
    } else if (type.isSealed()) {
      return createValue(type.getPermittedSubclasses()[0]);
    } else if (type.isArray()) {
      return Array.newInstance(type.getComponentType(), 0);
    } else if (type.isPrimitive()) {
      return Array.get(Array.newInstance(type, 1), 0);
    }
    return Stream.of(List.of(), Optional.empty(), new BitSet(), "sample")
        .filter(type::isInstance)
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no sample of " + type));
  }
}
