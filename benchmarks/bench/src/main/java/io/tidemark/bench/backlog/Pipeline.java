package io.tidemark.bench.backlog;

import io.tidemark.bench.marrowgate.Testbed;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Sources and views on Tidemark, over a backlog. Closing drops them. */
public final class Pipeline implements AutoCloseable {
  private static final Pattern SOURCE = Pattern.compile("CREATE SOURCE (\\w+)");
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final Duration STANDSTILL = Duration.ofMinutes(2);
  private static final Duration POLL_PERIOD = Duration.ofMillis(50);

  private final Testbed testbed;
  private final Backlog backlog;
  private final List<String> script;
  private final List<String> sources = new ArrayList<>();
  private final Connection connection;

  /** Takes the statements that create a source for each of the backlog's topics, and the views. */
  public Pipeline(Testbed testbed, Backlog backlog, List<String> script) throws SQLException {
    this.testbed = testbed;
    this.backlog = backlog;
    this.script = script;
    connection = testbed.gateways().getFirst().connect(PATIENCE);
    // The driver asks for the zone of this machine.
    execute("SET TIME ZONE 'UTC'");
  }

  /**
   * Measures all nodes from the first event until the tables hold the last one.
   *
   * @param warmup how long to run the same work before, again and again if it is short, so that the
   *     compiler has done its part
   */
  public Effort drain(Duration warmup) throws SQLException, InterruptedException {
    long warmNanos = System.nanoTime() + warmup.toNanos();
    for (long left = warmup.toNanos(); left > 0; left = warmNanos - System.nanoTime()) {
      create();
      resumeAndWait(Duration.ofNanos(left));
      drop();
    }
    create();
    double cpuBefore = testbed.engineUsage().cpuSeconds();
    long startNanos = System.nanoTime();
    resumeAndWait(Duration.ofDays(1));
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    return new Effort(backlog.events(), seconds, testbed.engineUsage().cpuSeconds() - cpuBefore);
  }

  public Connection connection() {
    return connection;
  }

  @Override
  public void close() throws SQLException {
    try (connection) {
      connection.setAutoCommit(true);
      drop();
    }
  }

  /** The sources stay paused, so that all views are computed in one pass. */
  private void create() throws SQLException {
    for (String sql : script) {
      execute(sql);
      Matcher source = SOURCE.matcher(sql);
      if (source.lookingAt()) {
        sources.add(source.group(1));
        execute("ALTER SOURCE " + source.group(1) + " PAUSE");
      }
    }
  }

  private void drop() throws SQLException {
    if (!sources.isEmpty()) {
      execute("DROP SOURCE " + String.join(", ", sources) + " CASCADE");
      sources.clear();
    }
  }

  private void resumeAndWait(Duration limit) throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    long movedNanos = startNanos;
    long taken = 0;
    for (String source : sources) {
      execute("ALTER SOURCE " + source + " RESUME");
    }
    while (taken < backlog.events() && System.nanoTime() - startNanos < limit.toNanos()) {
      Thread.sleep(POLL_PERIOD);
      long now = eventsTaken();
      if (now > taken) {
        taken = now;
        movedNanos = System.nanoTime();
      } else if (System.nanoTime() - movedNanos > STANDSTILL.toNanos()) {
        throw new IllegalStateException(
            "the tables stand still at %d of %d events".formatted(taken, backlog.events()));
      }
    }
    // Input that a view has only stored is work that has yet to be done.
    while (System.nanoTime() - startNanos < limit.toNanos()
        && number("SELECT count(*) FROM tidemark.relations WHERE state = 'behind'") > 0) {
      Thread.sleep(POLL_PERIOD);
    }
  }

  private long eventsTaken() throws SQLException {
    String sql =
        "SELECT sum(next_offset) FROM tidemark.source_offsets WHERE source IN ('%s')"
            .formatted(String.join("', '", sources));
    return number(sql);
  }

  private long number(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet sum = statement.executeQuery(sql)) {
      sum.next();
      return sum.getLong(1);
    }
  }

  private void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
