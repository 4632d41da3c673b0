package io.tidemark.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Running feeds whose scans become slow. Only scans move their clock, so pauses change nothing. */
class CostlyFeedsTest extends GatewayFixture {
  private static final int SCANS_AT_ONCE = 4;
  private static final Duration SLOW_SCAN = Duration.ofMillis(700);
  private static final Duration QUICK_SCAN = Duration.ofMillis(10);

  private final AtomicLong nanos = new AtomicLong();
  private final BlockingQueue<Runnable> slowScans = new LinkedBlockingQueue<>();
  private final ScheduledExecutorService epochs = Executors.newSingleThreadScheduledExecutor();
  private final List<WireClient> all = new ArrayList<>();

  @Override
  long feedNanos() {
    return nanos.get();
  }

  @BeforeEach
  void subscribe() throws IOException {
    cluster.scanner = Runnable::run;
    cluster.epochRises = false;
    while (all.size() < 200) {
      all.add(connect());
      all.getLast()
          .message(
              'Q', "SUBSCRIBE (SELECT count(*) FROM notes WHERE n <> %d)".formatted(all.size()))
          .send();
      assertThat(nextCommitOrError(all.getLast())).contains("commit");
    }
    cluster.scanner = slowScans::add;
    var _ = epochs.scheduleAtFixedRate(cluster.epoch::incrementAndGet, 0, 100, MILLISECONDS);
  }

  @AfterEach
  void leave() throws IOException {
    quickenScans();
    epochs.close();
    for (WireClient each : all) {
      each.close();
    }
  }

  @Test
  void feedsThatBecomeTooCostlyAreRefusedSoThatOthersGoOn() throws Exception {
    scanSlowlyFor(Duration.ofSeconds(20));
    for (WireClient late : all.subList(150, all.size())) {
      assertThat(late.untilReady()).endsWith("ERROR 53000", "ready I");
    }
    assertThat(survivorsOnceScansAreQuick(all.subList(0, 150))).isGreaterThan(100);
  }

  @Test
  void cheapFeedsOutlastSomeSlowScansAheadOfThem() throws Exception {
    scanSlowlyFor(Duration.ofSeconds(7));
    // The gateway looks for feeds to end four times a second.
    Thread.sleep(Duration.ofSeconds(1));
    assertThat(survivorsOnceScansAreQuick(all)).isEqualTo(all.size());
  }

  /** The last scans have taken their time, and are still unanswered. */
  private void scanSlowlyFor(Duration time) throws InterruptedException {
    while (true) {
      until(() -> slowScans.size() == SCANS_AT_ONCE);
      if (nanos.addAndGet(SLOW_SCAN.toNanos()) > time.toNanos()) {
        return;
      }
      answerSlowScans();
    }
  }

  private void answerSlowScans() {
    List<Runnable> answers = new ArrayList<>();
    slowScans.drainTo(answers);
    answers.forEach(Runnable::run);
  }

  private void quickenScans() {
    cluster.scanner =
        answer -> {
          nanos.addAndGet(QUICK_SCAN.toNanos());
          answer.run();
        };
    answerSlowScans();
  }

  private int survivorsOnceScansAreQuick(List<WireClient> subscribers) throws IOException {
    long epoch = cluster.epoch.get();
    quickenScans();
    int survivors = 0;
    for (WireClient each : subscribers) {
      survivors += passes(each, epoch) ? 1 : 0;
    }
    return survivors;
  }

  private static boolean passes(WireClient subscriber, long epoch) throws IOException {
    String next = nextCommitOrError(subscriber);
    while (next.contains("commit") && Long.parseLong(next.replaceAll("\\D", "")) <= epoch) {
      next = nextCommitOrError(subscriber);
    }
    return next.contains("commit");
  }

  private static String nextCommitOrError(WireClient subscriber) throws IOException {
    String next = subscriber.next();
    while (!next.contains("commit") && !next.contains("ERROR")) {
      next = subscriber.next();
    }
    return next;
  }
}
