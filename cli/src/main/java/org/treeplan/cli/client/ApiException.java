package org.treeplan.cli.client;

/** An error response. The message is the {@code detail} of the server's problem document. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;

  ApiException(int status, String detail) {
    super(detail);
    this.status = status;
  }

  /** Returns whether the server refused the content of the request, which is exit status 2. */
  public boolean isBadInput() {
    return status / 100 == 4 && status != 401 && status != 403 && status != 429;
  }

  public boolean isForbidden() {
    return status == 403;
  }
}
