package io.tidemark.bench.upgrade;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.failover.Phases;
import io.tidemark.bench.marrowgate.Scenario;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.Schedule;
import io.tidemark.testkit.Launcher;
import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Upgrades the nodes after the warm-up, puts them back, upgrades them again, and finalizes. */
final class Upgrading implements Scenario {
  private static final Duration HOLD = Duration.ofSeconds(5);
  private static final long LONGEST_GAP_MILLIS = 1000;

  /** Ends a session between two statements, and tells its client to connect again. */
  private static final String GATEWAY_STOPS = "57P01";

  private static final String RELEASES =
      "SELECT string_agg(DISTINCT coalesce(release, 'unknown'), ' and ') FROM tidemark.nodes";
  private static final String VERSION =
      "SELECT value FROM tidemark.decisions WHERE name = 'cluster_version'";

  private final Path next;
  private final Phases<Step> steps = new Phases<>(Step.BEFORE);
  private volatile boolean isOver;
  private volatile @Nullable String outcome;
  private volatile @Nullable Exception failure;
  private @Nullable LocalCluster cluster;

  private enum Step {
    BEFORE,
    UPGRADE,
    BACK,
    AGAIN,
    FINALIZE
  }

  Upgrading(Path next) {
    this.next = next;
  }

  @Override
  public boolean expectsFaults() {
    return true;
  }

  @Override
  public void clusterStarted(LocalCluster started) {
    cluster = started;
  }

  @Override
  public void queryEnded(Gateway from, long latencyNanos, @Nullable String error) {
    steps.meter().add(from, latencyNanos, error);
  }

  @Override
  public void secondPassed(int second, Schedule schedule, List<Sighting> sightings) {
    steps.secondPassed(second, schedule, sightings);
    if (second == 0) {
      Thread.ofPlatform().name("upgrading").daemon().start(this::upgrade);
    }
  }

  @Override
  public boolean isOver() {
    return isOver;
  }

  boolean wentUnnoticed() {
    return outcome != null
        && steps.seconds().allMatch(seen -> seen.stallMillis() <= LONGEST_GAP_MILLIS)
        && steps.failures().keySet().stream().allMatch(GATEWAY_STOPS::equals);
  }

  List<String> report() {
    List<String> lines = new ArrayList<>(steps.table());
    lines.add("Failed queries by SQLSTATE: " + steps.failures());
    if (failure != null) {
      lines.add("A step failed: " + failure);
    } else {
      lines.add(outcome == null ? "The steps did not end in time; raise --seconds" : outcome);
    }
    return lines;
  }

  private void upgrade() {
    Launcher earlier = requireNonNull(cluster).launcher();
    Launcher later = new Launcher(next, earlier.unprivileged());
    try {
      String release = ask(RELEASES);
      String version = ask(VERSION);
      Thread.sleep(HOLD);
      String nextRelease = restart(Step.UPGRADE, later);
      if (!restart(Step.BACK, earlier).equals(release)
          || !restart(Step.AGAIN, later).equals(nextRelease)
          || !ask(VERSION).equals(version)) {
        throw new IllegalStateException("a node has the wrong release, or the version has risen");
      }
      steps.enter(Step.FINALIZE);
      ask("ALTER CLUSTER FINALIZE UPGRADE");
      Thread.sleep(HOLD);
      outcome =
          "Upgraded from %s with cluster version %s to %s with %s"
              .formatted(release, version, ask(RELEASES), ask(VERSION));
    } catch (SQLException | InterruptedException | RuntimeException e) {
      failure = e;
    }
    isOver = true;
  }

  /** Returns the releases that the nodes run afterwards. */
  private String restart(Step step, Launcher release) throws SQLException {
    steps.enter(step);
    requireNonNull(cluster).use(release);
    cluster.restartInTurn();
    return ask(RELEASES);
  }

  /** Returns a statement's first value, or an empty string. */
  private String ask(String sql) throws SQLException {
    int gateway = 0;
    while (requireNonNull(cluster).sqlPort(gateway) == 0) {
      gateway++;
    }
    try (Connection connection = cluster.connect(gateway);
        Statement statement = connection.createStatement();
        ResultSet rows = statement.execute(sql) ? statement.getResultSet() : null) {
      return rows != null && rows.next() ? rows.getString(1) : "";
    }
  }
}
