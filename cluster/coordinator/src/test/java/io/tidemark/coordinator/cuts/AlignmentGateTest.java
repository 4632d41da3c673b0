package io.tidemark.coordinator.cuts;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.fakes.ManualClock;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.progress.ConnectorState;
import io.tidemark.plan.state.RelationStatus.Skewed;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Skew;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.protocol.Timings;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Each log gets one event a millisecond, so that an offset tells when its event arrived. */
class AlignmentGateTest {
  private static final RelationId A = new RelationId(Catalog.FIRST_USER_ID);
  private static final RelationId B = new RelationId(Catalog.FIRST_USER_ID + 1);
  private static final Catalog CATALOG =
      new Catalog(
          1,
          Catalog.FIRST_USER_ID + 3,
          List.of(
              source(A),
              source(B),
              new Relation.View(
                  new RelationId(Catalog.FIRST_USER_ID + 2),
                  RelationHeader.inPublic("both"),
                  List.of(),
                  "",
                  new Rel.Union(List.of(new Rel.Scan(A, List.of()), new Rel.Scan(B, List.of()))),
                  Map.of(),
                  false)));

  private final ManualClock clock = new ManualClock();
  private final List<Cut> logged = new ArrayList<>();
  private long answerMillisOfB;
  private CutTaker taker = takerFrom(Cuts.Image.EMPTY);
  private AlignmentGate gate = gateFrom(epoch(0, 0, false).withSkews(List.of()));

  @Test
  void sourcesThatKeepUpMayDifferALittle() {
    watch(5000);
    assertThat(trailing(4990, 3500)).isEmpty();
    watch(1000);
    assertThat(trailing(5990, 3600)).containsExactly(B);
  }

  @Test
  void inABacklogTheyMustStandAtOneCut() {
    watch(20_000);
    assertThat(trailing(4000, 4000)).isEmpty();
    assertThat(trailing(4201, 4200)).containsExactly(B);
    assertThat(trailing(4300, 4300)).containsExactly(A, B);
    assertThat(trailing(4400, 4400)).isEmpty();
  }

  @Test
  void aSlowCommitCountsAgainstNoSource() {
    watch(5000);
    long openedNanos = clock.nanos();
    watch(4000);
    assertThat(gate.addTo(epoch(5090, 5030, false), CATALOG, openedNanos, Timings.DIRECT).skews())
        .isEmpty();
  }

  @Test
  void anAnswerThatTakesLongerThanSourcesMayDifferIsInNoCut() {
    watch(1000);
    answerMillisOfB = 1900;
    watch(5000);
    assertThat(taker.cuts().firstWith(List.of(A, B), 7)).isEqualTo(Cuts.FUTURE);
    answerMillisOfB = 300;
    watch(1000);
    assertThat(taker.cuts().firstWith(List.of(A, B), 7)).isNotEqualTo(Cuts.FUTURE);
  }

  @Test
  void aFarBrokerGivesCutsAndDelaysThoseOfNoOther() {
    answerMillisOfB = 1200;
    watch(20_000);

    assertThat(taker.cuts().reached(A, at(20_000, 0))).isEqualTo(taker.cuts().lastNumber());
    assertThat(taker.cuts().endsAt(A, taker.cuts().lastNumber())).containsExactly(20_000);
    assertThat(trailing(4000, 4000)).isEmpty();
    assertThat(trailing(4201, 4200)).containsExactly(B);
    assertThat(logged).hasSizeGreaterThan(20).allMatch(cut -> cut.logs().size() == 2);
  }

  @Test
  void aLeaderThatStandsStillLeavesOutTheAnswersOfThatTime() {
    answerMillisOfB = 100;
    watch(1000);
    clock.advance(Duration.ofSeconds(1));
    watch(1000);
    assertThat(taker.cuts().endsAt(A, 6)).containsExactly(1000);
    assertThat(taker.cuts().endsAt(B, 6)).isNull();
  }

  @Test
  void aProofByAnotherLeadersClockShowsNoSourceToKeepUp() {
    watch(1000);
    CommittedEpoch before = epoch(1000, 1000, true).withSkews(List.of());
    clock.advance(Duration.ofSeconds(20));
    taker = takerFrom(Cuts.Image.EMPTY);
    gate = gateFrom(before);

    assertThat(trailing(epoch(20_000, 1000, true).withWallMillis(1500))).contains(B);
  }

  @Test
  void norDoesOneFromBeforeTheClockFell() {
    watch(20_000);
    assertThat(trailing(epoch(20_000, 1000, true))).containsExactly(B);
    assertThat(trailing(epoch(20_000, 1200, true).withWallMillis(1500))).containsExactly(B);
    clock.advance(Duration.ofMillis(100));
    assertThat(trailing(epoch(20_000, 1400, true).withWallMillis(1600))).containsExactly(B);
  }

  @Test
  void aNewLeaderHasACutOfEverySecondButNoneOfTheTimeWithoutOne() {
    watch(10_000);
    Cuts inherited = new Cuts(Cuts.Image.EMPTY);
    logged.forEach(inherited::add);
    clock.advance(Duration.ofSeconds(10));
    taker = takerFrom(inherited.image());
    gate = gateFrom(epoch(0, 0, false).withSkews(List.of()));
    watch(5000);

    for (long end = 600; end < 10_000; end += 800) {
      assertThat(trailing(end, end)).isEmpty();
    }
    assertThat(trailing(15_000, 15_000)).containsExactly(A, B);
    assertThat(trailing(20_200, 20_200)).isEmpty();
  }

  @Test
  void anEpochOfAnEarlierReleaseIsInStepIfItsSourcesKeptUp() {
    CommittedEpoch healthy = epoch(9000, 8500, true).withWallMillis(9100);
    CommittedEpoch apart = epoch(30_000, 8500, true).withWallMillis(30_100);
    clock.advance(Duration.ofHours(1));
    gate = gateFrom(healthy);
    assertThat(trailing(9000, 8500)).isEmpty();
    assertThat(trailing(9000, 8500)).isEmpty();

    assertThat(healthy.readErrors(CATALOG)).isEmpty();

    assertThat(apart.readErrors(CATALOG)).singleElement().isInstanceOf(Skewed.Aligning.class);
    gate = gateFrom(apart);
    assertThat(trailing(30_000, 8500)).containsExactly(B);
    assertThat(trailing(30_000, 8500)).containsExactly(B);
  }

  @Test
  void butNotIfTheyWereEquallyFarBehind() {
    clock.advance(Duration.ofHours(1));
    CommittedEpoch inBacklog = epoch(9000, 8500, true);

    assertThat(inBacklog.readErrors(CATALOG)).singleElement().isInstanceOf(Skewed.Aligning.class);
    gate = gateFrom(inBacklog);
    assertThat(trailing(9000, 8500)).containsExactly(A, B);
  }

  private void watch(int millis) {
    for (int passed = 0; passed < millis; passed += 20) {
      clock.advance(Duration.ofMillis(20));
      taker.look(CATALOG, CommittedEpoch.ORIGIN);
    }
  }

  private SourceMonitor.Finding finding(RelationId source) {
    long round = SourceMonitor.ROUND.toMillis();
    long asked = (clock.wallMillis() - (source.equals(B) ? answerMillisOfB : 0)) / round * round;
    return new SourceMonitor.Found("log", new long[1], new long[] {asked}, asked);
  }

  private CutTaker takerFrom(Cuts.Image inherited) {
    return new CutTaker(clock, inherited, this::finding, logged::add);
  }

  private AlignmentGate gateFrom(CommittedEpoch latest) {
    return new AlignmentGate(clock, taker, (_, _, _) -> Skew.Cause.BACKLOG, latest, CATALOG);
  }

  private List<RelationId> trailing(long ofA, long ofB) {
    return trailing(epoch(ofA, ofB, false));
  }

  private List<RelationId> trailing(CommittedEpoch epoch) {
    return gate.addTo(epoch, CATALOG, clock.nanos(), Timings.DIRECT).knownSkews().stream()
        .map(Skew::source)
        .toList();
  }

  private CommittedEpoch epoch(long ofA, long ofB, boolean isProven) {
    return new CommittedEpoch(
        Stamp.ORIGIN,
        0,
        clock.wallMillis(),
        0,
        CATALOG.version(),
        new TreeMap<>(Map.of(A, at(ofA, isProven ? ofA : 0), B, at(ofB, isProven ? ofB : 0))),
        new TreeMap<>(),
        List.of());
  }

  private static SourceProgress at(long offset, long completeMillis) {
    return new SourceProgress(
        "log",
        new long[1],
        new long[] {offset},
        completeMillis,
        completeMillis,
        0,
        ConnectorState.none());
  }

  private static Relation source(RelationId id) {
    return new Relation.Source(
        id, RelationHeader.inPublic("s" + id.value()), List.of(), List.of(), Map.of(), false);
  }
}
