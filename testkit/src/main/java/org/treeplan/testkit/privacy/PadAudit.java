package org.treeplan.testkit.privacy;

import static org.treeplan.testkit.simulation.Violation.Invariant.PRIVATE;
import static org.treeplan.testkit.simulation.Violation.require;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.message.Sealed;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.SimulatedCryptography;

/**
 * Checks the one-time pads of holders and of deposits. The operator has what they mask, so each
 * seed must be fresh. A deposit must show its total to no deputy, and to the operator only after
 * the ledger has recorded its tokens.
 */
final class PadAudit implements Observer {
  /** Only this prefix of a seed is secret key material. */
  private static final int KEY_BYTES = 16;

  private record RequestId(long run, long id) {}

  private final Parties parties;
  private final Map<ByteBuffer, RequestId> requestsBySeed = new HashMap<>();
  private final Set<RequestId> recordedDeposits = new HashSet<>();

  PadAudit(Parties parties) {
    this.parties = parties;
  }

  @Override
  public void onCommit(Command command, Reply reply, byte[] entry) {
    if (command instanceof Command.RecordTokens record) {
      recordedDeposits.add(new RequestId(record.run(), record.id()));
    }
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (!(message instanceof Message.Forwarded forwarded)) {
      return;
    }
    if (forwarded.call() instanceof Call.RoleRequest request
        && request.task() instanceof RoleTask.RevealDeposit reveal) {
      require(
          recordedDeposits.contains(new RequestId(request.run(), reveal.id())),
          PRIVATE,
          () -> "the operator asks for the mask of a round whose tokens the ledger lacks");
    } else if (Peers.isHost(from) && forwarded.call() instanceof Call.RoleResponse response) {
      RequestId request = new RequestId(response.run(), response.id());
      if (response.result() instanceof RoleResult.SealedOutput output) {
        checkPad(request, output.ciphertext());
        checkPad(request, output.padCiphertext());
      } else if (response.result() instanceof RoleResult.SealedRound sealed) {
        checkDeposit(request, parties.getParty(from), sealed);
      }
    }
  }

  private void checkPad(RequestId request, byte[] ciphertext) {
    if (ciphertext.length > 0
        && SimulatedCryptography.decodeContent(ciphertext) instanceof SealedContent.Pad pad) {
      checkSeed(request, pad.seed());
    }
  }

  private void checkDeposit(RequestId request, int rootParty, RoleResult.SealedRound sealed) {
    RoundProposal round = sealed.maskedRound();
    require(
        LongStream.concat(Arrays.stream(round.total()), Arrays.stream(round.zoneTotals().words()))
            .noneMatch(word -> word == (int) word),
        PRIVATE,
        () -> "the operator can read a deposited total before its record");
    for (Sealed copy : sealed.masks()) {
      int deputyParty =
          parties.getKeyOwner(SimulatedCryptography.getRecipientKey(copy.ciphertext()));
      require(
          deputyParty != Parties.OPERATOR || rootParty == Parties.OPERATOR,
          PRIVATE,
          () -> "the operator can read the mask of a deposit");
      SealedContent content = SimulatedCryptography.decodeContent(copy.ciphertext());
      new VectorScanner(
              length -> length > 0,
              (field, vector) -> require(false, PRIVATE, () -> "a deputy can read " + field))
          .scanRecord((Record) content);
      checkSeed(request, ((SealedContent.DepositedMask) content).mask().seed());
    }
  }

  /** A repeated response has the seed of the first. */
  private void checkSeed(RequestId request, byte[] seed) {
    require(
        requestsBySeed
            .computeIfAbsent(ByteBuffer.wrap(seed, 0, KEY_BYTES), unused -> request)
            .equals(request),
        PRIVATE,
        () -> "two pads have one seed");
  }
}
