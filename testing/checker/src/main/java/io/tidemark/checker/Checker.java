package io.tidemark.checker;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code bin/tidemark check}. */
@Command(
    name = "tidemark check",
    description = "Records what clients see while nodes fail, and checks it against each promise.",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {LocalCommand.class, RecordCommand.class, VerifyCommand.class})
public final class Checker {
  private Checker() {}

  public static void main(String[] arguments) {
    System.exit(commandLine().execute(arguments));
  }

  /** Its status is 1 if a promise was broken, and 2 if the run could not be made. */
  private static CommandLine commandLine() {
    return new CommandLine(new Checker())
        .setExecutionExceptionHandler((failure, command, _) -> {
          command.getErr().println("tidemark check: " + failure);
          return CommandLine.ExitCode.USAGE;
        });
  }
}
