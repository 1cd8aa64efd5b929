package org.treeplan.protocol.host;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.BaseResult;
import org.treeplan.protocol.member.OffsetLog;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.topology.RosterIndex;

/**
 * The {@link BaseResult} from a run's definition and the host's disk. {@code identities} is by
 * agent number.
 */
record InheritedResult(
    Reply.Spec definition,
    RosterIndex roster,
    Map<Integer, AgentIdentity> identities,
    HostEnvironment environment)
    implements BaseResult {
  @Override
  public Token getToken(int index) {
    int row = findRow(index);
    return row < 0 || definition.spec().request().dropsShifts()
        ? Token.STANDARD_PROFILE
        : definition.inheritedTokens().get(row);
  }

  @Override
  public List<Token> listEarlierTokens(int index) {
    int row = findRow(index);
    return row < 0
        ? List.of()
        : definition.earlierSelections().stream().map(tokens -> tokens.get(row)).toList();
  }

  @Override
  public int findFollowedIndex(int index, PlanSet plans) {
    return createFinder(index)
        .findIndexBefore(definition.spec().request(), definition.spec().openedAtMillis(), plans);
  }

  @Override
  public Optional<PlanSet> chooseVersion(int index, PlanSet latest) {
    RunRequest request = definition.spec().request();
    long openedAtMillis = definition.spec().openedAtMillis();
    if (hasOutdatedPlans(index)) {
      return Optional.empty();
    }
    return environment
                .plans()
                .getReservedAfterMillis(
                    roster.getAgentNumber(index), request.date(), openedAtMillis)
            == 0
        ? Optional.of(latest)
        : createFinder(index).chooseVersion(request, openedAtMillis);
  }

  @Override
  public OffsetLog getOffsetLog() {
    return new StoredOffsetLog(
        environment.rounds(), definition.spec().request().date(), definition.recordedRuns());
  }

  private boolean hasOutdatedPlans(int index) {
    RunRequest request = definition.spec().request();
    return request
        .findBase()
        .flatMap(base -> environment.rounds().getRounds(request.date()).findRound(base.run()))
        .filter(
            base ->
                !base.restoredPlans().isEmpty()
                    && createFinder(index)
                        .hasOutdatedPlans(base, definition.spec().openedAtMillis()))
        .isPresent();
  }

  private InstructionFinder createFinder(int index) {
    return InstructionFinder.create(
        environment,
        Objects.requireNonNull(identities.get(roster.getAgentNumber(index))),
        definition.spec().request().date());
  }

  private int findRow(int index) {
    return Arrays.binarySearch(definition.inheritingAgents(), index);
  }
}
