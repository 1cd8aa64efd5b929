package org.treeplan.node.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.stream.Collectors;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/** The JSON dialect of every API and file: snake_case names and ISO 8601 times. */
public final class Json {
  /** Refuses unknown and duplicate fields, and fractions where an integer is expected. */
  public static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .addModule(new JavaTimeModule())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
          .disable(SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS)
          .disable(DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private Json() {}

  public static String format(Object value) {
    try {
      return MAPPER.writeValueAsString(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Parses user input, or throws an {@code INVALID} refusal that names the field and the cause. */
  public static <T> T parse(byte[] json, Class<T> type) {
    try {
      T value = MAPPER.readValue(json, type);
      if (value == null) {
        throw new RefusedException(Reason.INVALID, "the document is null, expected a JSON object");
      }
      return value;
    } catch (JsonMappingException e) {
      throw new RefusedException(Reason.INVALID, describeMappingError(e));
    } catch (IOException e) {
      String cause =
          e instanceof JsonProcessingException syntax
              ? syntax.getOriginalMessage()
              : e.getMessage();
      throw new RefusedException(Reason.INVALID, "malformed JSON: " + cause);
    }
  }

  private static String describeMappingError(JsonMappingException error) {
    String path =
        error.getPath().stream()
            .map(
                step ->
                    step.getFieldName() == null
                        ? "[" + step.getIndex() + "]"
                        : "." + step.getFieldName())
            .collect(Collectors.joining())
            .replaceFirst("^\\.", "");
    String prefix = path.isEmpty() ? "" : path + ": ";
    if (error instanceof UnrecognizedPropertyException unknown) {
      return prefix
          + "unknown field, expected one of "
          + unknown.getKnownPropertyIds().stream().map(String::valueOf).sorted().toList();
    }
    if (error instanceof ValueInstantiationException && error.getCause() != null) {
      return prefix + error.getCause().getMessage();
    }
    if (error instanceof MismatchedInputException mismatch && mismatch.getTargetType() != null) {
      return prefix
          + (mismatch.getOriginalMessage().startsWith("Missing required")
              ? "required field is missing"
              : "expected " + describeType(mismatch.getTargetType()));
    }
    return prefix + error.getOriginalMessage();
  }

  private static String describeType(Class<?> type) {
    return switch (type.getSimpleName()) {
      case "int", "Integer", "long", "Long" -> "an integer";
      case "double", "Double", "BigDecimal" -> "a number";
      case "boolean", "Boolean" -> "true or false";
      case "String" -> "a string";
      case "byte[]" -> "a Base64 string";
      case "LocalDate" -> "an ISO 8601 date, such as 2027-01-12";
      case "LocalTime" -> "a time of day, such as 15:00";
      case "Instant", "OffsetDateTime" ->
          "an ISO 8601 instant with an offset, such as 2027-01-11T15:00:00+01:00";
      case "Duration" -> "an ISO 8601 duration, such as PT15M";
      case "ZoneId" -> "an IANA time zone, such as Europe/Amsterdam";
      default -> {
        if (type.isEnum()) {
          yield "one of " + format(type.getEnumConstants());
        }
        yield type.isArray() || Collection.class.isAssignableFrom(type)
            ? "a JSON array"
            : "one JSON object";
      }
    };
  }
}
