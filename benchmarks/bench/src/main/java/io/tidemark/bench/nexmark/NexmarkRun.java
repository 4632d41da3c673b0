package io.tidemark.bench.nexmark;

import io.tidemark.bench.backlog.Backlog;
import io.tidemark.bench.backlog.Digest;
import io.tidemark.bench.backlog.Effort;
import io.tidemark.bench.backlog.Pipeline;
import io.tidemark.bench.backlog.Rows;
import io.tidemark.bench.marrowgate.Testbed;
import io.tidemark.testkit.PostgresServer;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;

/** Runs Nexmark's queries on Tidemark one at a time, each over the whole backlog. */
final class NexmarkRun {
  private final Testbed testbed;
  private final Duration warmup;
  private final List<Definition> sources;
  private final Map<String, Effort> efforts = new LinkedHashMap<>();
  private boolean allRight = true;

  NexmarkRun(Testbed testbed, String folder, Duration warmup) {
    this.testbed = testbed;
    this.warmup = warmup;
    sources = Definition.sources(folder, testbed.brokers());
  }

  /** Prints a line for each view. */
  void measure(List<Table> allTables, List<Definition> views)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    List<String> read =
        sources.stream()
            .filter(source -> views.stream().anyMatch(view -> view.reads(source)))
            .map(Definition::name)
            .toList();
    List<Table> tables = allTables.stream().filter(table -> read.contains(table.name())).toList();
    Backlog backlog = Backlog.write(testbed.brokers(), tables);
    try (PostgresServer postgres = PostgresServer.start()) {
      Oracle oracle = new Oracle(postgres);
      oracle.load(sources, tables);
      List<Digest> answers = oracle.answers(views);
      for (int i = 0; i < views.size(); i++) {
        Definition view = views.get(i);
        System.out.printf("%-4s%s%n", view.name(), measure(view, backlog, answers.get(i)));
      }
    }
  }

  /** Returns what each view cost, if it was right. */
  Map<String, Effort> efforts() {
    return efforts;
  }

  boolean allRight() {
    return allRight;
  }

  private String measure(Definition view, Backlog backlog, Digest expected)
      throws InterruptedException {
    List<Definition> inputs = sources.stream().filter(view::reads).toList();
    try (Pipeline pipeline =
        new Pipeline(
            testbed,
            backlog.only(inputs.stream().map(Definition::name).toList()),
            Stream.concat(inputs.stream(), Stream.of(view)).map(Definition::statement).toList())) {
      Effort effort = pipeline.drain(warmup);
      Digest actual = Digest.of(Rows.of(pipeline.connection(), "SELECT * FROM " + view.name()));
      Optional<String> difference = actual.differenceFrom(expected);
      if (difference.isEmpty()) {
        efforts.put(view.name(), effort);
        return String.format(Locale.ROOT, "%s; %,d rows right", effort.describe(), actual.count());
      }
      allRight = false;
      return "WRONG: " + difference.get();
    } catch (SQLException e) {
      allRight = false;
      return "FAILED: " + e.getSQLState() + " " + e.getMessage();
    }
  }
}
