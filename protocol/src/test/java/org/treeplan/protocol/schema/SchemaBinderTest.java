package org.treeplan.protocol.schema;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.member.AgentIdentity;

/** Binds records to the mismatched messages of {@code mismatches.proto}. */
class SchemaBinderTest {
  private static final Schema SCHEMA = Schema.readResource("test.binpb");

  record AddedComponent(int rowCount) {}

  record AddedField() {}

  record WrongLabel(Optional<Long> run) {}

  sealed interface AddedSubtype {
    record LateReply() implements AddedSubtype {}
  }

  record AddedConstant(Phase phase) {
    enum Phase {
      OPEN,
      CLOSED
    }
  }

  record Recursive(List<Recursive> children) {}

  record LeakedPlans(PlanSet plans) {}

  record LeakedIdentity(List<AgentIdentity> identities) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "AddedComponent | field row_count is missing, expected sint32 or sfixed32 for int",
        "AddedField | AddedField in the .proto files: the Java type lacks fields [row_count]",
        "WrongLabel | field run is sint64, expected optional sint64 or optional sfixed64",
        "AddedSubtype | field late_reply is missing, expected message",
        "AddedConstant | the schema lacks value CLOSED",
        "Recursive | the type is recursive",
        "LeakedPlans | PlanSet has no wire encoding",
        "LeakedIdentity | AgentIdentity has no wire encoding"
      })
  void namesTheMismatch(String typeName, String expectedMessage) throws ClassNotFoundException {
    Class<?> type = Class.forName(getClass().getName() + "$" + typeName);
    assertThatThrownBy(() -> Codec.of(type, SCHEMA)).hasMessageContaining(expectedMessage);
  }
}
