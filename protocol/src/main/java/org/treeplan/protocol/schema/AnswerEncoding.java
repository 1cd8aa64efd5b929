package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.Optional;
import org.treeplan.protocol.admission.Offer;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.token.Token;

/**
 * Encodes the one message that every member sends in every iteration, without reflection or boxing
 * (journal/0242-reply-path.md). SchemaTest compares its bytes with those of protobuf-java.
 */
final class AnswerEncoding extends MessageEncoding {
  private static final int VARINT = WireFormat.WIRETYPE_VARINT;
  private static final int FIXED = WireFormat.WIRETYPE_FIXED64;
  private static final int DELIMITED = WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final ArrayField WORDS =
      new ArrayField(2, FieldDescriptorProto.Type.TYPE_SFIXED64);
  private static final ArrayField RESIDUALS =
      new ArrayField(4, FieldDescriptorProto.Type.TYPE_SFIXED64);
  private static final ArrayField COUNTS =
      new ArrayField(5, FieldDescriptorProto.Type.TYPE_SFIXED64);
  private static final BytesEncoding CIPHERTEXT = new BytesEncoding(BytesEncoding.Kind.SINGLE_BYTE);
  private static final Message.Announcement NO_MEMBER = new Message.Announcement(0, new byte[0], 0);

  private final ValueEncoding statusEncoding;

  private final ValueEncoding offerEncoding;

  AnswerEncoding(ValueEncoding statusEncoding, ValueEncoding offerEncoding) {
    this.offerEncoding = offerEncoding;
    this.statusEncoding = statusEncoding;
  }

  @Override
  void writeFields(WireWriter output, Object value) throws IOException {
    Message.MemberAnswer answer = (Message.MemberAnswer) value;
    writeSigned(output, 1, answer.run());
    writeSigned(output, 2, answer.iteration());
    writeAnnouncement(output, 3, answer.member());
    if (!statusEncoding.isDefault(answer.status())) {
      output.getStream(0).writeTag(4, VARINT);
      statusEncoding.writeValue(output, answer.status());
    }
    if (answer.reply().isPresent()) {
      writeReply(output, 5, answer.reply().get());
    }
    if (answer.hasLongPlans()) {
      output.getStream(0).writeBool(10, true);
    }
    if (answer.offer().isPresent()) {
      output.getStream(0).writeTag(11, DELIMITED);
      offerEncoding.writeValue(output, answer.offer().get());
    }
  }

  @Override
  Object readFields(CodedInputStream input) throws IOException {
    long run = 0;
    long iteration = 0;
    Message.Announcement member = NO_MEMBER;
    Object status = statusEncoding.createDefault();
    Optional<MaskedReply> reply = Optional.empty();
    boolean hasLongPlans = false;
    Optional<Offer> offer = Optional.empty();
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (tag) {
        case 1 << 3 | VARINT -> run = input.readSInt64();
        case 2 << 3 | VARINT -> iteration = input.readSInt64();
        case 3 << 3 | DELIMITED -> member = readAnnouncement(input);
        case 4 << 3 | VARINT -> status = statusEncoding.readValue(input);
        case 5 << 3 | DELIMITED -> reply = Optional.of(readReply(input));
        case 10 << 3 | VARINT -> hasLongPlans = input.readBool();
        case 11 << 3 | DELIMITED -> offer = Optional.of((Offer) offerEncoding.readValue(input));
        default -> skipField(input, tag);
      }
    }
    return new Message.MemberAnswer(
        run, iteration, member, (MemberStatus) status, reply, hasLongPlans, offer);
  }

  @Override
  Object createDefault() {
    return new Message.MemberAnswer(
        0,
        0,
        NO_MEMBER,
        (MemberStatus) statusEncoding.createDefault(),
        Optional.empty(),
        false,
        Optional.empty());
  }

  private static void writeAnnouncement(WireWriter output, int number, Message.Announcement member)
      throws IOException {
    int start = startMessage(output, number);
    writeSigned(output, 1, member.agent());
    if (member.publicKey().length > 0) {
      output.getStream(member.publicKey().length).writeByteArray(2, member.publicKey());
    }
    writeSigned(output, 3, member.powerLimitWatts());
    output.finishDelimited(start);
  }

  private static Message.Announcement readAnnouncement(CodedInputStream input) throws IOException {
    int agent = 0;
    byte[] publicKey = NO_MEMBER.publicKey();
    int powerLimitWatts = 0;
    int outerLimit = input.pushLimit(input.readRawVarint32());
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (tag) {
        case 1 << 3 | VARINT -> agent = input.readSInt32();
        case 2 << 3 | DELIMITED -> publicKey = input.readByteArray();
        case 3 << 3 | VARINT -> powerLimitWatts = input.readSInt32();
        default -> skipField(input, tag);
      }
    }
    input.popLimit(outerLimit);
    return new Message.Announcement(agent, publicKey, powerLimitWatts);
  }

  private static void writeReply(WireWriter output, int number, MaskedReply reply)
      throws IOException {
    int start = startMessage(output, number);
    writeFixed(output, 1, reply.basis());
    WORDS.writeArray(output, reply.words());
    writeToken(output, 3, reply.token());
    RESIDUALS.writeArray(output, reply.maskResiduals());
    COUNTS.writeArray(output, reply.lookaheadCounts());
    output.finishDelimited(start);
  }

  private static MaskedReply readReply(CodedInputStream input) throws IOException {
    long basis = 0;
    Object words = null;
    Token token = Token.STANDARD_PROFILE;
    Object residuals = null;
    Object counts = null;
    int outerLimit = input.pushLimit(input.readRawVarint32());
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (tag) {
        case 1 << 3 | FIXED -> basis = input.readSFixed64();
        case 2 << 3 | DELIMITED, 2 << 3 | FIXED -> words = WORDS.readField(input, tag, words);
        case 3 << 3 | DELIMITED -> token = readToken(input);
        case 4 << 3 | DELIMITED, 4 << 3 | FIXED ->
            residuals = RESIDUALS.readField(input, tag, residuals);
        case 5 << 3 | DELIMITED, 5 << 3 | FIXED -> counts = COUNTS.readField(input, tag, counts);
        default -> skipField(input, tag);
      }
    }
    input.popLimit(outerLimit);
    return new MaskedReply(
        basis,
        (long[]) WORDS.toComponent(words),
        token,
        (long[]) RESIDUALS.toComponent(residuals),
        (long[]) COUNTS.toComponent(counts));
  }

  private static void writeToken(WireWriter output, int number, Token token) throws IOException {
    int start = startMessage(output, number);
    writeSigned(output, 1, token.iteration());
    output.getStream(0).writeTag(2, DELIMITED);
    CIPHERTEXT.writeValue(output, token.ciphertext());
    writeFixed(output, 3, token.digest());
    writeFixed(output, 4, token.tag());
    writeFixed(output, 5, token.anchor());
    output.finishDelimited(start);
  }

  private static Token readToken(CodedInputStream input) throws IOException {
    long iteration = 0;
    byte ciphertext = 0;
    long digest = 0;
    long tokenTag = 0;
    long anchor = 0;
    int outerLimit = input.pushLimit(input.readRawVarint32());
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (tag) {
        case 1 << 3 | VARINT -> iteration = input.readSInt64();
        case 2 << 3 | DELIMITED -> ciphertext = (Byte) CIPHERTEXT.readValue(input);
        case 3 << 3 | FIXED -> digest = input.readSFixed64();
        case 4 << 3 | FIXED -> tokenTag = input.readSFixed64();
        case 5 << 3 | FIXED -> anchor = input.readSFixed64();
        default -> skipField(input, tag);
      }
    }
    input.popLimit(outerLimit);
    return new Token(iteration, ciphertext, digest, tokenTag, anchor);
  }

  private static int startMessage(WireWriter output, int number) throws IOException {
    output.getStream(0).writeTag(number, DELIMITED);
    return output.startDelimited();
  }

  private static void writeSigned(WireWriter output, int number, long value) throws IOException {
    if (value != 0) {
      output.getStream(0).writeSInt64(number, value);
    }
  }

  private static void writeFixed(WireWriter output, int number, long value) throws IOException {
    if (value != 0) {
      output.getStream(0).writeSFixed64(number, value);
    }
  }
}
