package io.tidemark.bench;

import io.tidemark.bench.archive.ArchiveCommand;
import io.tidemark.bench.backoffice.BackofficeCommand;
import io.tidemark.bench.dashboards.DashboardsCommand;
import io.tidemark.bench.elastic.ElasticCommand;
import io.tidemark.bench.failover.FailoverCommand;
import io.tidemark.bench.failover.GrayCommand;
import io.tidemark.bench.flink.FlinkCommand;
import io.tidemark.bench.largestate.LargeStateCommand;
import io.tidemark.bench.marrowgate.MarrowgateCommand;
import io.tidemark.bench.nexmark.NexmarkCommand;
import io.tidemark.bench.overload.OverloadCommand;
import io.tidemark.bench.peakday.FraudCommand;
import io.tidemark.bench.peakday.PeakDayCommand;
import io.tidemark.bench.postgres.PostgresCommand;
import io.tidemark.bench.queries.QueriesCommand;
import io.tidemark.bench.reading.SourcesCommand;
import io.tidemark.bench.replace.ReplaceCommand;
import io.tidemark.bench.sinks.SinksCommand;
import io.tidemark.bench.upgrade.UpgradeCommand;
import io.tidemark.bench.writes.WritesCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code bin/tidemark bench}. */
@Command(
    name = "tidemark bench",
    description = "Runs a benchmark that checks its answers.",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {
      MarrowgateCommand.class,
      FailoverCommand.class,
      GrayCommand.class,
      ElasticCommand.class,
      UpgradeCommand.class,
      OverloadCommand.class,
      PeakDayCommand.class,
      FraudCommand.class,
      ReplaceCommand.class,
      LargeStateCommand.class,
      QueriesCommand.class,
      WritesCommand.class,
      BackofficeCommand.class,
      ArchiveCommand.class,
      DashboardsCommand.class,
      NexmarkCommand.class,
      FlinkCommand.class,
      SourcesCommand.class,
      PostgresCommand.class,
      SinksCommand.class
    })
public final class Bench {
  private Bench() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Bench()).setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }
}
