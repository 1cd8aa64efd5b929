package org.treeplan.cli;

import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.treeplan.cli.client.ApiException;
import org.treeplan.cli.command.BackupCommand;
import org.treeplan.cli.command.BootstrapCommand;
import org.treeplan.cli.command.ClusterCommand;
import org.treeplan.cli.command.DeliveryCommand;
import org.treeplan.cli.command.DemoCommand;
import org.treeplan.cli.command.EposCommand;
import org.treeplan.cli.command.ExportCommand;
import org.treeplan.cli.command.GatewayCommand;
import org.treeplan.cli.command.GenerateCommand;
import org.treeplan.cli.command.GridCommand;
import org.treeplan.cli.command.HomesCommand;
import org.treeplan.cli.command.HostCommand;
import org.treeplan.cli.command.InputsCommand;
import org.treeplan.cli.command.LedgerCommand;
import org.treeplan.cli.command.RestoreCommand;
import org.treeplan.cli.command.RunCommand;
import org.treeplan.cli.command.ScheduleCommand;
import org.treeplan.cli.command.SolveCommand;
import org.treeplan.cli.command.StatusCommand;
import org.treeplan.cli.enroll.EnrollCommand;
import org.treeplan.cli.enroll.InitCommand;
import org.treeplan.cli.enroll.ReplicaCommand;
import org.treeplan.cli.local.ParentWatchdog;
import org.treeplan.node.config.Endpoint;
import org.treeplan.protocol.runtime.RefusedException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * The entry point of the CLI. The exit status is 0 on success, 2 for bad input or usage and 1
 * otherwise.
 */
@Command(
    name = "treeplan",
    description = "Selects one plan per agent so that the total is near-optimal.",
    scope = ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    versionProvider = Main.VersionProvider.class,
    sortOptions = false,
    usageHelpWidth = 100)
public final class Main {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          SolveCommand.class,
          EposCommand.class,
          ClusterCommand.class,
          RunCommand.class,
          ScheduleCommand.class,
          InputsCommand.class,
          GridCommand.class,
          StatusCommand.class,
          HomesCommand.class,
          ExportCommand.class,
          DeliveryCommand.class,
          InitCommand.class,
          LedgerCommand.class,
          GatewayCommand.class,
          HostCommand.class,
          EnrollCommand.class,
          ReplicaCommand.class,
          BootstrapCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          GenerateCommand.class,
          CommandLine.HelpCommand.class);

  private static final Map<Class<?>, String> PATH_ERRORS =
      Map.of(
          NoSuchFileException.class, "no such file or directory",
          NotDirectoryException.class, "not a directory",
          FileAlreadyExistsException.class, "file already exists",
          AccessDeniedException.class, "permission denied");

  @Option(
      names = "--stack-trace",
      scope = ScopeType.INHERIT,
      description = "Print the stack trace of an error.")
  private boolean printsStackTrace;

  public static void main(String[] arguments) {
    ParentWatchdog.startIfEnabled();
    // gRPC logs through java.util.logging, which simplelogger.properties does not configure.
    Logger.getLogger("").setLevel(Level.WARNING);
    // Introspecting every subcommand delays each process start (journal/0047-cold-solve.md).
    List<Class<?>> invoked =
        SUBCOMMANDS.stream()
            .filter(
                type ->
                    arguments.length > 0
                        && type != CommandLine.HelpCommand.class
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    int exitCode = buildCommandLine(invoked.isEmpty() ? SUBCOMMANDS : invoked).execute(arguments);
    stopHttpClients();
    System.exit(exitCode);
  }

  /**
   * An exiting JVM waits 0.3 s for a thread in a native call. Java 17 cannot close an HTTP client.
   */
  private static void stopHttpClients() {
    Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().endsWith("-SelectorManager"))
        .forEach(Thread::interrupt);
  }

  /** Returns the command tree with its error handlers. */
  public static CommandLine createCommandLine(Object... additionalCommands) {
    return buildCommandLine(SUBCOMMANDS, additionalCommands);
  }

  private static CommandLine buildCommandLine(
      List<Class<?>> subcommands, Object... additionalCommands) {
    Main main = new Main();
    CommandLine commandLine = new CommandLine(main);
    subcommands.forEach(commandLine::addSubcommand);
    Arrays.stream(additionalCommands).forEach(commandLine::addSubcommand);
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Endpoint.class, Endpoint::parse)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler((error, arguments) -> reportUsageError(error))
        .setExecutionExceptionHandler((error, command, parsed) -> main.reportError(error, command));
  }

  private static int reportUsageError(ParameterException error) {
    CommandLine command = error.getCommandLine();
    command.getErr().println("treeplan: " + error.getMessage());
    UnmatchedArgumentException.printSuggestions(error, command.getErr());
    command
        .getErr()
        .printf("Run '%s --help' for usage.%n", command.getCommandSpec().qualifiedName());
    return ExitCode.USAGE;
  }

  private int reportError(Throwable error, CommandLine command) {
    boolean isWrapper =
        error instanceof CompletionException
            || error instanceof ExecutionException
            || error instanceof UncheckedIOException;
    if (isWrapper && error.getCause() != null) {
      return reportError(error.getCause(), command);
    }
    String message = Objects.requireNonNullElse(error.getMessage(), error.toString());
    String pathError = PATH_ERRORS.get(error.getClass());
    command.getErr().println("treeplan: " + message + (pathError == null ? "" : ": " + pathError));
    if (printsStackTrace) {
      error.printStackTrace(command.getErr());
    }
    return isBadInput(error) || pathError != null ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  private static boolean isBadInput(Throwable error) {
    return error instanceof IllegalArgumentException
        || (error instanceof RefusedException refused
            && refused.getReason() == RefusedException.Reason.INVALID)
        || (error instanceof ApiException response && response.isBadInput());
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {"treeplan " + Objects.requireNonNullElse(version, "(unpackaged)")};
    }
  }
}
