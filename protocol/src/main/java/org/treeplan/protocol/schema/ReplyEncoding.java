package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.token.Token;

/**
 * Encodes the reply that every member sends in every iteration as one string of words, in the
 * layout of {@code message.proto} (journal/0401-reply-codec.md).
 */
final class ReplyEncoding extends ValueEncoding {
  private static final int FIXED_WORD_COUNT = 7;

  @Override
  void writeValue(WireWriter output, Object value) {
    MaskedReply reply = (MaskedReply) value;
    Token token = reply.token();
    int wordCount =
        FIXED_WORD_COUNT
            + reply.words().length
            + reply.maskResiduals().length
            + reply.hiddenCounts().length;
    LongBuffer words = output.reserveDelimited(wordCount * Long.BYTES).asLongBuffer();
    words.put(reply.basis()).put(token.nonce()).put(token.ciphertext()).put(token.tag());
    words.put(reply.words().length).put(reply.words());
    words.put(reply.maskResiduals().length).put(reply.maskResiduals());
    words.put(reply.hiddenCounts().length).put(reply.hiddenCounts());
  }

  @Override
  Object readValue(CodedInputStream input) throws IOException {
    LongBuffer words = input.readByteBuffer().order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    requireWords(words, FIXED_WORD_COUNT);
    long basis = words.get();
    var token = new Token(words.get(), words.get(), words.get());
    return new MaskedReply(basis, readArray(words), token, readArray(words), readArray(words));
  }

  @Override
  Object createDefault() {
    throw new MalformedDataException("a MaskedReply is missing");
  }

  private static long[] readArray(LongBuffer words) {
    requireWords(words, 1);
    long[] array = new long[requireWords(words, words.get())];
    words.get(array);
    return array;
  }

  private static int requireWords(LongBuffer words, long wordCount) {
    if (wordCount < 0 || wordCount > words.remaining()) {
      throw new MalformedDataException(
          "a MaskedReply has " + words.remaining() + " words left, expected " + wordCount);
    }
    return (int) wordCount;
  }
}
