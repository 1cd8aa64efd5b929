package org.treeplan.protocol.runtime;

import java.util.Locale;
import java.util.Objects;

/** A request that was not carried out, with a message for the user. */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Why the request failed. Only {@code UNAVAILABLE} leaves the outcome of a command unknown. */
  public enum Reason {
    INVALID,
    FORBIDDEN,
    NOT_FOUND,
    CONFLICT,
    UNAVAILABLE;

    /** Returns whether {@code failure}, or its direct cause, is a refusal for this reason. */
    public boolean isCauseOf(Throwable failure) {
      Throwable cause = failure instanceof RefusedException ? failure : failure.getCause();
      return cause instanceof RefusedException refusal && refusal.reason == this;
    }

    /** Refuses for this reason with the formatted message, unless {@code condition} holds. */
    @SuppressWarnings("AnnotateFormatMethod") // Error Prone's annotations are not a dependency.
    public void require(boolean condition, String format, Object... arguments) {
      if (!condition) {
        throw new RefusedException(this, String.format(Locale.ROOT, format, arguments));
      }
    }
  }

  private final Reason reason;

  public RefusedException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }
}
