package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.protocol.ledger.TestRounds.createContent;
import static org.treeplan.protocol.ledger.TestRounds.createTotal;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TestSpecs;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.token.TokenUpdate;

class RoundValidatorTest {
  private static final RunSpec SPEC = TestSpecs.createSpec(false);
  private static final long LIMIT_WATTS = 100;
  private static final TokenTable BASE = TokenTable.create(TestSpecs.AGENT_COUNT);

  private final TokenTable tokens = BASE.copy();

  @BeforeEach
  void joinOneAgent() {
    tokens.set(4, new Token(1, 7, 0).withBlindedChecksum(11));
  }

  @Test
  void appliesUpdatesToACopy() {
    TokenTable next = TokenChange.apply(BASE, tokens.computeUpdates(BASE)).after();
    assertThat(next.get(4)).isEqualTo(tokens.get(4));
    assertThat(BASE.countJoined()).isZero();
  }

  @Test
  void refusesAnotherSlotCountAndAnAgentBeyondTheRoster() {
    TokenTable longer = TokenTable.create(TestSpecs.AGENT_COUNT + 1);
    longer.set(TestSpecs.AGENT_COUNT, tokens.get(4));
    List<TokenUpdate> beyond = longer.computeUpdates(TokenTable.create(longer.getSize()));
    TokenUpdate valid = tokens.computeUpdates(BASE).get(0);

    assertThatThrownBy(
            () -> RoundValidator.requireShape(SPEC, createContent(createTotal(1, 2, 3), tokens, 0)))
        .hasMessageContaining("slots");
    for (List<TokenUpdate> updates :
        List.of(beyond, List.of(valid, valid), List.of(valid.withoutTags()))) {
      assertThatThrownBy(() -> RoundValidator.requireValidUpdates(SPEC, updates))
          .hasMessageContaining("roster");
    }
  }

  @Test
  void refusesATotalThatDiffersFromItsTokensByOneWatt() {
    Command.RoundContent content = createContent(createTotal(1, 2), tokens, 0);
    assertThatThrownBy(
            () ->
                RoundValidator.requireConsistent(
                    SPEC, List.of(createTotal(1, 3)), content, tokens, LIMIT_WATTS))
        .hasMessageContaining("checksums");
  }

  @Test
  void refusesATotalBeyondThePowerLimitInEitherDirection() {
    validateWatts(-LIMIT_WATTS);
    assertThatThrownBy(() -> validateWatts(-LIMIT_WATTS - 1)).hasMessageContaining("100 W");

    validateWatts(LIMIT_WATTS);
    assertThatThrownBy(() -> validateWatts(LIMIT_WATTS + 1)).hasMessageContaining("100 W");
  }

  @Test
  void acceptsAnEqualCostAndRefusesAHigherOne() {
    List<long[]> base = List.of(createTotal(10, 5));
    RoundValidator.requireNoWorse(SPEC, List.of(createTotal(5, 10)), base);
    assertThatThrownBy(() -> RoundValidator.requireNoWorse(SPEC, List.of(createTotal(11, 0)), base))
        .hasMessageContaining("cost is worse");
  }

  private void validateWatts(long watts) {
    long[] total = createTotal(watts, 0);
    RoundValidator.requireConsistent(
        SPEC, List.of(total), createContent(total, tokens, 0), tokens, LIMIT_WATTS);
  }
}
