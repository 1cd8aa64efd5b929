package org.treeplan.protocol.coordinator;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.PartyTable;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;

/**
 * Sends new holders their members' keys while a poll is open, so that their key agreement does not
 * delay the check. Nothing awaits it: the check carries every key that is not acknowledged by then
 * (journal/2121-fewer-steps.md).
 */
final class KeyDelivery {
  /** Fewer agreements take less time than a round trip. */
  private static final int MIN_KEY_COUNT = 256;

  private KeyDelivery() {}

  /** {@code holders} are those of the poll, by side. */
  static void sendKeys(IterationContext context, int cohort, List<Party> holders) {
    int[] newSides =
        IntStream.range(0, holders.size())
            .filter(side -> context.layout().getSeat(cohort, side).claimKeyDelivery())
            .toArray();
    if (newSides.length == 0) {
      return;
    }
    Attendance attendance = context.run().attendance;
    int[] agents =
        Arrays.stream(context.layout().getMembers(cohort))
            .filter(agent -> attendance.getKeyId(agent) != 0 && context.isPolled().test(agent))
            .toArray();
    if (agents.length < MIN_KEY_COUNT) {
      return;
    }
    int[] keyIds = Arrays.stream(agents).map(attendance::getKeyId).toArray();
    int[] memberIndexes = Arrays.stream(agents).map(context.layout()::getMemberIndex).toArray();
    RoleTask task =
        new RoleTask.AgreeKeys(
            context.createScope(cohort),
            memberIndexes,
            PartyTable.of(Arrays.stream(agents).mapToObj(attendance::getParty).toList()));
    for (int side : newSides) {
      int[] deliveredKeyIds = context.layout().getSeat(cohort, side).getDeliveredKeyIds();
      context
          .run()
          .sendRequest(
              context
                  .calls()
                  .createRequest(
                      holders.get(side),
                      task,
                      result -> {
                        if (result instanceof RoleResult.KeysAccepted) {
                          IntStream.range(0, keyIds.length)
                              .forEach(row -> deliveredKeyIds[memberIndexes[row]] = keyIds[row]);
                        }
                      }));
    }
  }
}
