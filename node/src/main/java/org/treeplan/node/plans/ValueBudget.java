package org.treeplan.node.plans;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Bounds the parsed values of one submission, each of which needs up to 200 bytes of heap. */
public final class ValueBudget {
  public static final int MAX_VALUE_COUNT = 80_000;

  /** Bounds the text that is parsed at once: a whole CSV body, or one plan of a JSON body. */
  private static final int MAX_TEXT_LENGTH = 2 << 20;

  private int valueCount;
  private int textLength;

  /** Counts the separators of {@code body}, to estimate its cells without parsing. */
  static void checkCsvSize(byte[] body) {
    if (body.length > MAX_TEXT_LENGTH) {
      throw createError(MAX_TEXT_LENGTH + " bytes of CSV");
    }
    var budget = new ValueBudget();
    int previous = 0;
    for (byte character : body) {
      if (previous != ',' || character > ' ') {
        budget.addValues(",;|\t\r\n".indexOf(character) >= 0 ? 1 : 0);
        previous = character;
      }
    }
  }

  /** Returns a parser that charges this budget for each value of {@code parser}. */
  JsonParser wrapParser(JsonParser parser) {
    return new JsonParserDelegate(parser) {
      @Override
      public @Nullable JsonToken nextToken() throws IOException {
        JsonToken token = super.nextToken();
        addValues(token != null && (token.isScalarValue() || token.isStructStart()) ? 1 : 0);
        textLength += getTextLength();
        if (textLength > MAX_TEXT_LENGTH) {
          throw createError(MAX_TEXT_LENGTH + " characters per plan");
        }
        return token;
      }
    };
  }

  int getValueCount() {
    return valueCount;
  }

  /** Releases the text, and all but {@code retainedCount} values. */
  void releaseValues(int retainedCount) {
    valueCount = retainedCount;
    textLength = 0;
  }

  private void addValues(int count) {
    valueCount += count;
    if (valueCount > MAX_VALUE_COUNT) {
      throw createError(MAX_VALUE_COUNT + " values");
    }
  }

  private static HttpResponseException createError(String limit) {
    return new HttpResponseException(
        HttpStatus.CONTENT_TOO_LARGE.getCode(), "the request body exceeds the limit of " + limit);
  }
}
