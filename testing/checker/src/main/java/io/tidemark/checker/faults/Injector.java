package io.tidemark.checker.faults;

import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects one fault after another. It waits for full health in between, so that the cluster never
 * loses more disks than the guarantees cover.
 */
public final class Injector {
  private static final Logger LOG = LoggerFactory.getLogger(Injector.class);
  private static final Duration HEALTH_LIMIT = Duration.ofSeconds(60);
  private static final long WARM_UP_MILLIS = 12_000;
  private static final long REST_MILLIS = 2000;

  private interface Script {
    void play(Scenario scenario) throws IOException;
  }

  private final Cluster cluster;
  private final Random random;
  private final Consumer<Entry> history;

  public Injector(Cluster cluster, long seed, Consumer<Entry> history) {
    this.cluster = cluster;
    this.history = history;
    random = new Random(seed);
  }

  /** Goes through the kinds in random order, again and again. Stops if the cluster stays ill. */
  public void inject(List<FaultKind> kinds, int count) {
    try {
      saveDisks();
      Clock.sleepMillis(WARM_UP_MILLIS);
      List<FaultKind> round = new ArrayList<>();
      for (int done = 0; done < count; done++) {
        if (round.isEmpty()) {
          round.addAll(kinds);
          Collections.shuffle(round, random);
        }
        if (!inject(round.removeLast())) {
          return;
        }
        Clock.sleepMillis(REST_MILLIS);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void saveDisks() throws IOException {
    for (Node node : cluster.nodes()) {
      node.signal("STOP");
      node.disk().saveCopy();
      node.signal("CONT");
    }
  }

  private boolean inject(FaultKind kind) throws IOException {
    if (kind != FaultKind.ROLLING_RESTART) {
      return inject(kind.toString(), scenario -> scenario.play(kind));
    }
    boolean healthy = true;
    for (int node = 0; healthy && node < cluster.nodes().size(); node++) {
      int next = node;
      healthy = inject("restart", scenario -> scenario.play(kind, next));
    }
    return healthy;
  }

  private boolean inject(String kind, Script script) throws IOException {
    restartCrashedNodes();
    List<String> names = cluster.nodes().stream().map(Node::name).toList();
    int leader = cluster.health().leader().map(names::indexOf).orElse(0);
    long start = Clock.now();
    Scenario scenario = new Scenario(cluster, new Random(random.nextLong()), leader);
    Disruption disruption = scenario.disruption();
    boolean played = true;
    try {
      script.play(scenario);
    } catch (StuckException e) {
      breakdown(kind + ": " + e.getMessage());
      played = false;
    }
    long healed = Clock.now();
    boolean recovered = played && awaitHealth();
    String detail = disruption.detail() + "; " + names.get(leader) + " led";
    history.accept(
        new Entry.Fault(kind, disruption.nodesHit(), start, healed, Clock.now(), detail));
    LOG.info(
        "{} {}: {}; waited {} for health",
        Clock.text(start),
        kind,
        detail,
        Clock.seconds(Clock.now() - healed));
    return recovered;
  }

  private boolean awaitHealth() throws IOException {
    long deadline = Clock.now() + HEALTH_LIMIT.toSeconds() * Clock.SECOND;
    while (true) {
      restartCrashedNodes();
      Optional<String> complaint = cluster.health().complaint(true);
      if (complaint.isEmpty()) {
        return true;
      }
      if (Clock.now() > deadline) {
        breakdown(
            "not healthy " + HEALTH_LIMIT.toSeconds() + " s after healing: " + complaint.get());
        return false;
      }
      Clock.sleepMillis(200);
    }
  }

  private void restartCrashedNodes() throws IOException {
    for (Node node : cluster.nodes()) {
      OptionalInt status = node.crashed();
      if (status.isPresent()) {
        breakdown(node.name() + " ended by itself with status " + status.getAsInt());
        node.start();
      }
    }
  }

  private void breakdown(String what) {
    LOG.warn(what);
    history.accept(new Entry.Breakdown(Clock.now(), what));
  }
}
