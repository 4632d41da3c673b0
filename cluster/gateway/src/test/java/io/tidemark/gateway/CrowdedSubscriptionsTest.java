package io.tidemark.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.admission.Admission;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class CrowdedSubscriptionsTest extends GatewayFixture {
  private static final String SCAN = "SUBSCRIBE (SELECT count(*) FROM notes WHERE n <> %d)";

  private interface Crowd {
    void check(List<WireClient> subscribers) throws Exception;
  }

  @Test
  void feedsThatBecomeTooCostlyAreRefusedSoThatOthersGoOn() throws Exception {
    afterSecondsOfSlowScans(all -> {
      try (WireClient late = all.remove(150)) {
        assertThat(late.untilReady()).endsWith("ERROR 53000", "ready I");
      }
      assertThat(survivorsOnceScansAreQuick(all)).isGreaterThan(4);
    });
  }

  @Test
  void cheapFeedsOutlastSomeSlowScansAheadOfThem() throws Exception {
    afterSecondsOfSlowScans(all -> {
      assertThat(survivorsOnceScansAreQuick(all)).isEqualTo(all.size());
    });
  }

  private void afterSecondsOfSlowScans(Crowd crowd) throws Exception {
    cluster.answersScans = true;
    cluster.epochRises = false;
    List<WireClient> all = new ArrayList<>();
    try (var epochs = Executors.newSingleThreadScheduledExecutor()) {
      while (all.size() < 200) {
        all.add(connect());
        all.getLast().message('Q', SCAN.formatted(all.size())).send();
        assertThat(nextCommitOrError(all.getLast())).contains("commit");
      }
      cluster.scanTime = Duration.ofMillis(700);
      var _ = epochs.scheduleAtFixedRate(cluster.epoch::incrementAndGet, 0, 100, MILLISECONDS);
      Thread.sleep(Duration.ofNanos(Admission.MAX_WAIT_NANOS).plusSeconds(2));
      crowd.check(all);
    } finally {
      for (WireClient each : all) {
        each.close();
      }
    }
  }

  private int survivorsOnceScansAreQuick(List<WireClient> all) throws IOException {
    long epoch = cluster.epoch.get();
    cluster.scanTime = Duration.ZERO;
    int survivors = 0;
    for (WireClient each : all) {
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

  @Test
  void aNewcomerWhoseTurnDoesNotComeIsRefusedForOverload() throws Exception {
    List<WireClient> others = new ArrayList<>();
    try {
      while (others.size() < 12) {
        others.add(connect());
        others.getLast().message('Q', SCAN.formatted(others.size())).send();
        others.getLast().next();
      }
      assertThat(client.query(SCAN.formatted(0))).endsWith("ERROR 53000", "ready I");
    } finally {
      for (WireClient each : others) {
        each.close();
      }
      until(() -> {
        cluster.reads.forEach(read -> read.completeExceptionally(Admission.REFUSAL));
        return cluster.holds.get() == 0;
      });
    }
  }
}
