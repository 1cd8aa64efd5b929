package org.treeplan.protocol.schema;

/** Well-formed data with a value that this release's schema does not define. */
public final class UnknownValueException extends MalformedDataException {
  /** What the schema does not define. */
  public enum Kind {
    MESSAGE_TYPE,
    ENUM_VALUE
  }

  private static final long serialVersionUID = 1;

  private final Kind kind;

  UnknownValueException(Kind kind, Class<?> type, int number) {
    super(
        "unknown "
            + type.getSimpleName()
            + " number "
            + number
            + "; a newer release may have written it");
    this.kind = kind;
  }

  public Kind getKind() {
    return kind;
  }
}
