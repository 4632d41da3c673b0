package io.tidemark.server.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The root of all commands. */
@Command(
    name = "tidemark",
    description = "A distributed streaming SQL engine, served over the PostgreSQL protocol.",
    subcommands = {
      DemoCommand.class,
      ClusterCommand.class,
      NodeCommand.class,
      NodesCommand.class,
      PrepareCommand.class,
      CredentialsCommand.class,
      BackupCommand.class
    },
    footer = {
      "  bench    Runs a benchmark that checks its answers.",
      "  check    Checks the guarantees while nodes fail under load.",
      "  test     Runs all tests."
    })
public final class TidemarkCommand {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;
}
