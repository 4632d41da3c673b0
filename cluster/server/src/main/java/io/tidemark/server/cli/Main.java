package io.tidemark.server.cli;

import static java.util.Objects.requireNonNull;

import io.tidemark.server.CommandFailure;
import io.tidemark.server.node.ProtocolVersion;
import picocli.CommandLine;

/** The entry point behind {@code bin/tidemark}. */
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    if (arguments.length > 0 && arguments[0].equals("node")) {
      // This takes as long as parsing the options and setting up the log.
      Thread.ofPlatform().daemon().start(() -> requireNonNull(ProtocolVersion.CURRENT));
    }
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
