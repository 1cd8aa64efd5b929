package org.treeplan.cli.local;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import javax.management.JMException;
import javax.management.JMRuntimeException;

/**
 * Terminates a child process when its launcher dies, even by SIGKILL: the launcher holds the only
 * write end of the child's standard input. It is enabled by an environment variable, not by an
 * argument, so a process that is restarted from its recorded command line is independent. A line of
 * input names a file to which the child first writes its {@link ClassArchives archive}.
 */
public final class ParentWatchdog {
  static final String ENVIRONMENT_VARIABLE = "TREEPLAN_EXIT_ON_STDIN_EOF";

  private ParentWatchdog() {}

  public static void startIfEnabled() {
    if (System.getenv(ENVIRONMENT_VARIABLE) != null) {
      Thread thread = new Thread(ParentWatchdog::haltOnEndOfInput, "parent-watchdog");
      thread.setDaemon(true);
      thread.start();
    }
  }

  private static void haltOnEndOfInput() {
    try {
      var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        ClassArchives.writeArchive(line);
      }
    } catch (JMException | JMRuntimeException error) {
      System.err.println("treeplan: cannot archive the classes: " + error);
    } catch (IOException error) {
      System.err.println("treeplan: lost the pipe to the launcher: " + error.getMessage());
    }
    // Hosts and replicas are crash-safe, and a halt cannot block as a shutdown hook can.
    Runtime.getRuntime().halt(0);
  }
}
