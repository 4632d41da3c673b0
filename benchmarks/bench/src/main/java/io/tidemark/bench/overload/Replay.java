package io.tidemark.bench.overload;

import io.tidemark.bench.check.Target;
import io.tidemark.bench.load.Scripts;
import io.tidemark.connectors.marketplace.EventStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/** Pauses the sources until a backlog has built up, and kills a worker when half of it is gone. */
final class Replay implements Trouble {
  static final long TARGET_EVENTS_PER_SECOND = 2_500_000;

  private static final long COMMIT_MILLIS = 1000;
  private static final long RECOVERY_MILLIS = 5000;

  private final Duration pause;
  private volatile long resumedMillis = Long.MAX_VALUE;
  private volatile long killedMillis = Long.MAX_VALUE;

  Replay(Duration pause) {
    this.pause = pause;
  }

  @Override
  public Duration retention(EventStream stream, Duration usual) {
    return usual.plus(pause);
  }

  @Override
  public void inflict(Stage stage) throws SQLException, InterruptedException {
    Scripts.alterSources(stage.job().gateways().getFirst(), "PAUSE");
    Thread.sleep(pause);
    Scripts.alterSources(stage.job().gateways().getFirst(), "RESUME");
    resumedMillis = System.currentTimeMillis();
    Stage.announce("Resumed the sources");
    while (stage.timeline().get().points().getLast().worst().lagMillis() > pause.toMillis() / 2) {
      Thread.sleep(100);
    }
    killedMillis = System.currentTimeMillis();
    stage.killAndRestart();
  }

  List<Target> judge(Timeline timeline, long liveRate) {
    long drainedMillis =
        timeline.after(resumedMillis).points().stream()
            .filter(point -> !point.worst().isStale())
            .mapToLong(Point::millis)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    Timeline draining = timeline.between(resumedMillis, drainedMillis);
    // The first commit ends a gap as long as the pause.
    List<Point> steady =
        draining.points().stream()
            .skip(2)
            .filter(p -> p.millis() < killedMillis || p.millis() - killedMillis > RECOVERY_MILLIS)
            .toList();
    boolean drained = drainedMillis < Long.MAX_VALUE;
    return List.of(
        new Target(
            "the backlog drains",
            drained,
            drained ? "in %d s".formatted(draining.points().size()) : "not within --seconds"),
        Target.atLeast(
            "on top of the live load",
            draining.eventsPerSecond() - liveRate,
            TARGET_EVENTS_PER_SECOND,
            "events/s"),
        new Timeline(steady).commitsEvery(COMMIT_MILLIS));
  }
}
