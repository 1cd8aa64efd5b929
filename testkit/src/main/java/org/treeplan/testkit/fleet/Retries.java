package org.treeplan.testkit.fleet;

import java.io.IOException;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.local.ConcurrentCalls;

/** Outlasts a server that is busy with the setup or the checks of a large cluster. */
public final class Retries {
  /** The client retries each attempt for 15 s. */
  private static final int ATTEMPT_COUNT = 40;

  private Retries() {}

  /** Repeats an idempotent request while its server is unavailable. */
  public static <R> R repeatRequest(ApiClient client, ConcurrentCalls.Call<ApiClient, R> request)
      throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return request.apply(client);
      } catch (IOException e) {
        if (attempt == ATTEMPT_COUNT) {
          throw e;
        }
        System.err.println("treeplan: repeating a request: " + e.getMessage());
      }
    }
  }
}
