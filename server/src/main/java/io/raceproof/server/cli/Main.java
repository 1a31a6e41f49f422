package io.raceproof.server.cli;

import static java.util.Objects.requireNonNull;

import io.raceproof.protocol.codec.FormatException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Locale;
import java.util.NoSuchElementException;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code bin/raceproof}. */
@Command(
    name = "raceproof",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    version = "raceproof 0.1.0",
    usageHelpWidth = 100,
    description = "Finds races between services and proves each one by replay.")
public final class Main {
  static final int EXIT_OK = 0;
  static final int EXIT_PROBLEM_FOUND = 1;
  static final int EXIT_BAD_INPUT = 2;

  /** Also the status of every failure, so that none is mistaken for a reproduced harm. */
  static final int EXIT_UNDECIDED = 3;

  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          NodeCommand.class,
          AgentPathCommand.class,
          RunCommand.class,
          StatusCommand.class,
          FindingsCommand.class,
          ShowCommand.class,
          DecideCommand.class,
          DecisionsCommand.class,
          ExportCommand.class,
          InspectCommand.class,
          DeleteCommand.class,
          RetryCommand.class,
          ReplayCommand.class,
          EmittersCommand.class,
          NodesCommand.class,
          CatalogCommand.class,
          DoctorCommand.class,
          CredentialsCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    int status = EXIT_UNDECIDED;
    try {
      status = createCommandLine(arguments.length == 0 ? "" : arguments[0]).execute(arguments);
    } catch (Error e) {
      Terminal.printStackTrace(e);
    }
    System.exit(status);
  }

  /** Registers only the named command if there is one, which shortens start-up. */
  private static CommandLine createCommandLine(String name) {
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(name))
            .toList();
    CommandLine commandLine = new CommandLine(new Main());
    (named.isEmpty() ? COMMANDS : named).forEach(commandLine::addSubcommand);
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setStopAtPositional(name.equals("run"))
        .setExecutionExceptionHandler((exception, command, parsed) -> reportFailure(exception));
  }

  private static int reportFailure(Throwable failure) {
    if (failure instanceof UncheckedIOException wrapper) {
      return reportFailure(requireNonNull(wrapper.getCause()));
    }
    if (failure instanceof FileSystemException e) {
      Terminal.printProgress(e.getFile() + ": " + describeCause(e));
      return EXIT_BAD_INPUT;
    }
    boolean badInput =
        failure instanceof IllegalArgumentException
            || failure instanceof FormatException
            || failure instanceof NoSuchElementException;
    if (badInput || failure instanceof IOException) {
      Terminal.printProgress(Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
    } else {
      Terminal.printStackTrace(failure);
    }
    return badInput ? EXIT_BAD_INPUT : EXIT_UNDECIDED;
  }

  /** Turns {@code NoSuchFileException} into {@code no such file}. */
  private static String describeCause(FileSystemException failure) {
    return Objects.requireNonNullElse(
        failure.getReason(),
        failure
            .getClass()
            .getSimpleName()
            .replace("Exception", "")
            .replaceAll("(?<=.)(?=[A-Z])", " ")
            .toLowerCase(Locale.ROOT));
  }
}
