package io.tidemark.server.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The root of all commands. */
@Command(
    name = "tidemark",
    description = "A distributed streaming SQL engine, served over the PostgreSQL protocol.",
    resourceBundle = "io.tidemark.server.version",
    version = "Tidemark ${bundle:version}",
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
      "  test     Runs all tests, or with --quick those that need only a JDK."
    })
public final class TidemarkCommand {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Shows the version.")
  boolean version;
}
