package org.treeplan.protocol.wire;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.optimize.MemberSignal;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.AgentMessage.MemberPoll;
import org.treeplan.protocol.message.AgentMessage.MemberReply;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message.Envelope;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.token.Token;

/**
 * Encodes the records that every member exchanges in every iteration without reflection. The bytes
 * equal those of {@link Encodings#deriveRecord} (journal/0006-cpu-per-agent.md).
 */
final class DirectEncodings {
  private static final IterationKind[] KINDS = IterationKind.values();

  private DirectEncodings() {}

  static @Nullable Encoding findEncoding(Class<?> type) {
    if (type == Envelope.class) {
      Encoding body = Encodings.getEncoding(AgentMessage.class);
      return new Encoding(
          (output, value) -> writeEnvelope(output, (Envelope) value, body),
          input -> readEnvelope(input, body));
    }
    if (type == MemberPoll.class) {
      return new Encoding(
          (output, value) -> writePoll(output, (MemberPoll) value), DirectEncodings::readPoll);
    }
    if (type == MemberReply.class) {
      return new Encoding(
          (output, value) -> writeReply(output, (MemberReply) value), DirectEncodings::readReply);
    }
    return null;
  }

  private static void writeEnvelope(WireWriter output, Envelope envelope, Encoding body) {
    Scope scope = envelope.scope();
    output.writeVarint(envelope.run());
    output.writeVarint(scope.iteration());
    output.writeEnum(scope.kind());
    output.writeVarint(scope.layout());
    output.writeVarint(scope.root());
    output.writeVarint(scope.cohort());
    output.writeVarint(scope.team());
    output.writeVarint(envelope.from());
    output.writeVarint(envelope.to());
    body.write(output, envelope.body());
  }

  private static Envelope readEnvelope(WireReader input, Encoding body) {
    return new Envelope(
        input.readVarint(),
        new Scope(
            input.readVarint(),
            KINDS[input.readIndex(KINDS.length)],
            input.readInt(),
            input.readInt(),
            input.readInt(),
            input.readInt()),
        input.readInt(),
        input.readInt(),
        (AgentMessage) body.read(input));
  }

  private static void writePoll(WireWriter output, MemberPoll poll) {
    output.writeVarint(poll.signal().isPresent() ? 1 : 0);
    if (poll.signal().isPresent()) {
      MemberSignal signal = poll.signal().get();
      output.writeInts(signal.prices());
      output.writeFloat(signal.damping());
      output.writeFloat(signal.dampingPerWatt());
      output.writeFloat(signal.localCostPrice());
      output.writeInts(signal.boundWeights());
      output.writeFloat(signal.localTermPrice());
      output.writeLongs(signal.total());
    }
    output.writeVarint(poll.token().iteration());
    output.writeByte(poll.token().ciphertext());
    output.writeVarint(poll.token().digest());
  }

  private static MemberPoll readPoll(WireReader input) {
    return new MemberPoll(
        input.readIndex(2) == 0
            ? Optional.empty()
            : Optional.of(
                new MemberSignal(
                    input.readInts(),
                    input.readFloat(),
                    input.readFloat(),
                    input.readFloat(),
                    input.readInts(),
                    input.readFloat(),
                    input.readLongs())),
        new Token(input.readVarint(), input.readByte(), input.readVarint()));
  }

  private static void writeReply(WireWriter output, MemberReply reply) {
    output.writeLongs(reply.words());
    output.writeBytes(reply.nonce());
    output.writeByte(reply.ciphertext());
    output.writeVarint(reply.digest());
  }

  private static MemberReply readReply(WireReader input) {
    return new MemberReply(
        input.readLongs(), input.readBytes(), input.readByte(), input.readVarint());
  }
}
