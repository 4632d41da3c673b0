package io.tidemark.server.cli;

import io.tidemark.server.CommandFailure;
import picocli.CommandLine;

/** The entry point behind {@code bin/tidemark}. */
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new TidemarkCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler(Main::report)
            .execute(arguments));
  }

  private static int report(Exception failure, CommandLine command, CommandLine.ParseResult parsed)
      throws Exception {
    if (!(failure instanceof CommandFailure)) {
      throw failure;
    }
    command.getErr().println("tidemark: " + failure.getMessage());
    return CommandLine.ExitCode.SOFTWARE;
  }
}
