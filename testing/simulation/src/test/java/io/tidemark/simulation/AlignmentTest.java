package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.plan.state.RelationStatus.Skewed;
import io.tidemark.router.Snapshot;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Few sales must not run ahead of many deliveries, however the backlog has come about. At each tick
 * one item is delivered and sold, so a view that is in step has none in stock.
 */
class AlignmentTest {
  private static final Instant START = Instant.parse("2026-01-01T00:00:00Z");
  private static final long HOUR_MILLIS = 3_600_000;
  private static final int TICKS_PER_SECOND = 10;
  private static final int BACKLOG_SECONDS = 40;

  /** The readers of the first partition get through three times what it brings. */
  private static final int[] DELIVERIES_PER_TICK = {50, 5, 5, 0};

  private final EventLog deliveries = new EventLog(DELIVERIES_PER_TICK.length);
  private final EventLog sales = new EventLog(2);
  private final EventLog visits = new EventLog(1);
  private final Payments nodes =
      new Payments(
          SimulatedCluster.Shape.small(4),
          Map.of("deliveries", deliveries, "sales", sales, "visits", visits));
  private long salesLeadMillis;
  private long ticks;

  /**
   * What one epoch shows.
   *
   * @param stock null if the view cannot be read there
   * @param trailingTicks how many ticks' deliveries it lacks
   */
  private record Look(boolean isRefused, Long stock, long trailingTicks) {
    boolean isInBacklog() {
      return trailingTicks > 5 * TICKS_PER_SECOND;
    }
  }

  AlignmentTest() {
    for (String source : List.of("deliveries", "sales", "visits")) {
      nodes.runAndWait(
          "CREATE SOURCE %s (payer BIGINT, payee BIGINT, amount BIGINT) WITH (connector = 'simulated')"
              .formatted(source));
      nodes.runAndWait(
          "CREATE MATERIALIZED VIEW all_%s AS SELECT coalesce(sum(amount), 0) FROM %s"
              .formatted(source, source));
    }
    nodes.runAndWait(
        """
        CREATE MATERIALIZED VIEW stock AS SELECT coalesce(sum(n), 0) FROM (
          SELECT amount AS n FROM deliveries UNION ALL SELECT -amount FROM sales) AS moves\
        """);
    trade(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MILLIS, 0, HOUR_MILLIS})
  void readsGoOnAfterAPauseOfAllSourcesFromWhichTheLightOneIsBackFirst(long leadMillis) {
    salesLeadMillis = leadMillis;
    gatherABacklog();
    assertServedThroughout(catchUp());
  }

  @ParameterizedTest
  @ValueSource(strings = {"is_leader", "NOT is_leader"})
  void readsGoOnWhenANodeDiesInTheBacklog(String which) {
    gatherABacklog();
    trade(3);
    int[] victims = nodes.nodesWhere(which);
    int victim = victims[victims.length - 1];
    nodes.kill(victim);
    trade(4);
    nodes.start(victim);
    trade(2);
    assertServedThroughout(catchUp());
  }

  /** The sales would keep up by themselves, and have a view of their own. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsGoOnAfterASpikeInOneSource(boolean leaderDies) {
    int leader = nodes.nodesWhere("is_leader")[0];
    spike();
    if (leaderDies) {
      nodes.kill(leader);
      trade(2);
      nodes.start(leader);
      trade(2);
    }
    List<Look> looks = catchUp();
    assertNeverApart(looks);
    assertThat(looks).hasSizeGreaterThan(12 * TICKS_PER_SECOND).noneMatch(Look::isRefused);
  }

  @Test
  void aViewThatAllowsSkewLetsTheOtherSourceStayFreshInASpike() {
    nodes.runAndWait("ALTER MATERIALIZED VIEW stock SET (skew = 'allow')");
    nodes.runAndWait("CREATE MATERIALIZED VIEW shown AS SELECT * FROM stock");
    spike();
    assertThat(look().isInBacklog()).isTrue();
    assertThat(ticks - value("all_sales", latest())).isLessThan(2 * TICKS_PER_SECOND);
  }

  @Test
  void readsGoOnWhenASourceIsUnreachableForAMomentInTheBacklog() {
    gatherABacklog();
    trade(3);
    deliveries.setReachable(false);
    trade(1);
    deliveries.setReachable(true);
    assertServedThroughout(catchUp());
  }

  @Test
  void aSourceThatIsTiedToNoOtherStaysFresh() {
    gatherABacklog();
    for (int second = 0; second < 8; second++) {
      trade(1);
      assertThat(ticks - value("all_visits", latest())).isLessThan(2 * TICKS_PER_SECOND);
    }
    assertThat(look().isInBacklog()).isTrue();
  }

  @Test
  void readersThatGetNothingHoldTheOtherSourceBackOnlyForAWhile() {
    deliveries.stallReaders(true);
    trade(8);
    assertThat(ticks - value("all_sales", latest())).isLessThan(TICKS_PER_SECOND);
    assertThat(look().stock).isNull();

    deliveries.stallReaders(false);
    assertNeverApart(catchUp());
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MILLIS, 0, HOUR_MILLIS})
  void afterAPauseOfAllNodes(long leadMillis) {
    salesLeadMillis = leadMillis;
    nodes.simulation.nodes().forEach(SimulatedNode::pause);
    trade(BACKLOG_SECONDS);
    nodes.simulation.nodes().forEach(SimulatedNode::resume);
    assertNeverApart(catchUp());
  }

  @Test
  void afterAnOutageFromWhichTheLightSourceIsBackFirst() {
    deliveries.setReachable(false);
    sales.setReachable(false);
    trade(BACKLOG_SECONDS);
    sales.setReachable(true);
    trade(1);
    deliveries.setReachable(true);
    assertNeverApart(catchUp());
  }

  @Test
  void afterAQuietMonth() {
    nodes.simulation.nodes().forEach(SimulatedNode::kill);
    for (long hours = 720; hours > 1; hours--) {
      deliveries.append(0, nowMillis() - hours * HOUR_MILLIS, 0, 0, 0L);
      sales.append(0, nowMillis() - hours * HOUR_MILLIS + HOUR_MILLIS / 2, 0, 0, 0L);
    }
    trade(BACKLOG_SECONDS);
    nodes.simulation.nodes().forEach(SimulatedNode::start);
    assertNeverApart(catchUp());
  }

  /** One that ran ahead would keep all its rows in the windows that the others leave open. */
  @Test
  void whereNoCutLiesAllPartitionsGoOnByTheSameShare() {
    nodes.simulation.nodes().forEach(SimulatedNode::kill);
    trade(BACKLOG_SECONDS);
    nodes.simulation.nodes().forEach(SimulatedNode::start);
    nodes.simulation.runFor(Duration.ofSeconds(1));

    int looks = 0;
    for (; look().isInBacklog(); looks++) {
      List<Long> byPartition = ticksByPartition();
      assertThat(byPartition)
          .allMatch(each -> Math.abs(each - byPartition.getFirst()) < 5 * TICKS_PER_SECOND);
      nodes.simulation.runFor(Duration.ofMillis(200));
    }
    assertThat(looks).isBetween(20, 100);
  }

  @Test
  void aSparseHistoryIsReadAtTheReadersSpeed() {
    alter("PAUSE", "deliveries", "sales");
    for (int hours = 3000; hours > 0; hours--) {
      deliveries.append(0, nowMillis() - hours * HOUR_MILLIS, 0, 0, 1L);
      sales.append(0, nowMillis() - hours * HOUR_MILLIS, 0, 0, 1L);
    }
    alter("RESUME", "deliveries", "sales");
    nodes.simulation.runFor(Duration.ofSeconds(5));

    assertThat(value("all_deliveries", latest())).isEqualTo(ticks + 3000);
    assertThat(look().stock).isZero();
  }

  @Test
  void wrongClocksHoldNothingBackEvenAtRest() {
    for (long lead : new long[] {HOUR_MILLIS, -HOUR_MILLIS, 0}) {
      salesLeadMillis = lead;
      nodes.simulation.runFor(Duration.ofSeconds(13));
      tick();
      nodes.simulation.runFor(Duration.ofMillis(200));
      assertThat(look()).isEqualTo(new Look(false, 0L, 0));
    }
  }

  private void spike() {
    for (int t = 0; t < 9 * TICKS_PER_SECOND; t++) {
      for (int i = 0; i < 7 * DELIVERIES_PER_TICK[0]; i++) {
        deliveries.append(0, nowMillis(), 0, 0, 0L);
      }
      tick();
    }
  }

  private void gatherABacklog() {
    alter("PAUSE", "deliveries", "sales");
    trade(BACKLOG_SECONDS);
    alter("RESUME", "sales");
    trade(1);
    alter("RESUME", "deliveries");
  }

  /** Looks at each tick until the view is fresh. The readers need half as long as the backlog. */
  private List<Look> catchUp() {
    List<Look> looks = new ArrayList<>();
    do {
      tick();
      looks.add(look());
      assertThat(looks.size()).isLessThan(BACKLOG_SECONDS * TICKS_PER_SECOND * 3 / 4);
    } while (looks.getLast().stock == null || looks.getLast().trailingTicks > TICKS_PER_SECOND);
    return looks;
  }

  /** No read is refused, and few wait. */
  private static void assertServedThroughout(List<Look> looks) {
    assertNeverApart(looks);
    List<Look> backlog = looks.stream().filter(Look::isInBacklog).toList();
    assertThat(backlog).hasSizeGreaterThan(8 * TICKS_PER_SECOND);
    assertThat(looks).noneMatch(Look::isRefused);
    assertThat(backlog.stream().filter(look -> look.stock == null))
        .hasSizeLessThan(backlog.size() / 5);
  }

  private static void assertNeverApart(List<Look> looks) {
    assertThat(looks.stream().filter(Look::isInBacklog).map(Look::stock).filter(Objects::nonNull))
        .allMatch(stock -> Math.abs(stock) <= 2);
    assertThat(looks.stream().map(Look::stock).filter(Objects::nonNull))
        .allMatch(stock -> Math.abs(stock) <= 2 * TICKS_PER_SECOND);
  }

  private Look look() {
    Snapshot epoch = latest();
    return new Look(
        !epoch.errors().stream().allMatch(Skewed.Aligning.class::isInstance),
        epoch.errors().isEmpty() ? value("stock", epoch) : null,
        ticks - value("all_deliveries", epoch));
  }

  /** Returns how many ticks' events have been read of each partition that gets any. */
  private List<Long> ticksByPartition() {
    List<Long> offsets =
        nodes.query(Bank.OFFSETS).stream()
            .sorted()
            .map(row -> Long.parseLong(row.substring(row.lastIndexOf(' ') + 1)))
            .toList();
    long[] ends =
        LongStream.concat(LongStream.of(deliveries.ends()), LongStream.of(sales.ends())).toArray();
    return IntStream.range(0, ends.length)
        .filter(p -> ends[p] > 0)
        .mapToObj(p -> ticks * offsets.get(p) / ends[p])
        .toList();
  }

  private void trade(int seconds) {
    IntStream.range(0, seconds * TICKS_PER_SECOND).forEach(_ -> tick());
  }

  private void tick() {
    for (int p = 0; p < DELIVERIES_PER_TICK.length; p++) {
      for (int i = 0; i < DELIVERIES_PER_TICK[p]; i++) {
        deliveries.append(p, nowMillis(), 0, 0, p == 0 && i == 0 ? 1L : 0L);
      }
    }
    sales.append((int) (ticks % 2), nowMillis() + salesLeadMillis, 0, 0, 1L);
    visits.append(0, nowMillis(), 0, 0, 1L);
    ticks++;
    nodes.simulation.runFor(Duration.ofSeconds(1).dividedBy(TICKS_PER_SECOND));
  }

  private void alter(String action, String... sources) {
    for (String source : sources) {
      nodes.outcome(nodes.session(0).define("ALTER SOURCE " + source + " " + action));
    }
  }

  private long nowMillis() {
    return START.toEpochMilli() + nodes.simulation.now().toMillis();
  }

  private Snapshot latest() {
    return nodes.cluster.eventually(Session::latest);
  }

  private long value(String view, Snapshot epoch) {
    return Long.parseLong(
        nodes.outcome(nodes.session(0).query("TABLE " + view, epoch)).orElseThrow().getFirst());
  }
}
