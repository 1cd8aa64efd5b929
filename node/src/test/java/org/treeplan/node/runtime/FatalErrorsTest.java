package org.treeplan.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.node.transport.EventLoopScheduler;

class FatalErrorsTest {
  /** Throws in the context that {@code arguments} names, and exits with status 0 if it survives. */
  static final class FailingProcess {
    private FailingProcess() {}

    public static void main(String[] arguments) throws InterruptedException {
      FatalErrors.installHandler();
      Runnable task =
          () -> {
            throw Boolean.parseBoolean(arguments[1])
                ? new OutOfMemoryError()
                : new StackOverflowError();
          };
      try (var scheduler = new EventLoopScheduler()) {
        switch (arguments[0]) {
          case "task" -> scheduler.execute(task);
          case "timer" -> scheduler.execute(() -> scheduler.schedule(0, task));
          default -> {
            Thread thread = new Thread(task);
            thread.start();
            thread.join();
          }
        }
        var finished = new CountDownLatch(1);
        scheduler.execute(() -> scheduler.schedule(0, finished::countDown));
        finished.await();
      }
      Runtime.getRuntime().halt(0);
    }
  }

  @ParameterizedTest
  @CsvSource({"task,true", "timer,true", "thread,true", "timer,false"})
  void exitsOnlyAfterAFatalError(String context, boolean isFatal) throws Exception {
    Process process =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                FailingProcess.class.getName(),
                context,
                Boolean.toString(isFatal))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    assertThat(process.waitFor()).isEqualTo(isFatal ? FatalErrors.EXIT_STATUS : 0);
  }
}
