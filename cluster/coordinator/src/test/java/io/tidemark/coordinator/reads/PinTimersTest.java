package io.tidemark.coordinator.reads;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.coordinator.state.ReadableEpochs;
import io.tidemark.protocol.HistoryPoint;
import io.tidemark.protocol.ToCoordinator.GatewayStatus;
import io.tidemark.protocol.ToCoordinator.Knowledge;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A pin lasts at least ten minutes, whatever happens to leaders and to the time of day. */
class PinTimersTest {
  private static final long EPOCH = 7;

  private long nanos;
  private long wallMillis;
  private long loggedAgeSeconds;
  private final Clock clock =
      new Clock() {
        @Override
        public long nanos() {
          return nanos;
        }

        @Override
        public long wallMillis() {
          return wallMillis;
        }
      };
  private PinTimers timers = new PinTimers(clock);
  private ReadableEpochs.Pin pin = new ReadableEpochs.Pin(EPOCH, 1, 1, 0, List.of());
  private List<Long> held = List.of();

  @BeforeEach
  void annPinsAnEpoch() {
    assertThat(lapsesWithin(0)).isFalse();
  }

  @Test
  void herPinOutlastsTenMinutesAndThenLapses() {
    assertThat(lapsesWithin(10)).isFalse();
    assertThat(lapsesWithin(3)).isTrue();
  }

  @Test
  void aJumpOfTheTimeOfDayDoesNotEndIt() {
    wallMillis += Duration.ofDays(1).toMillis();

    assertThat(lapsesWithin(10)).isFalse();
  }

  @Test
  void aNewLeaderThatFindsNoAgeGivesItTheWholeTime() {
    assertThat(lapsesWithin(9)).isFalse();

    timers = new PinTimers(clock);

    assertThat(lapsesWithin(10)).isFalse();
  }

  @Test
  void itLapsesNeitherSoonerNorMuchLaterIfLeadersChangeAllTheTime() {
    for (int leader = 0; leader < 5; leader++) {
      assertThat(lapsesWithin(2)).isFalse();
      pin = new ReadableEpochs.Pin(EPOCH, 1, 1, loggedAgeSeconds, List.of());
      timers = new PinTimers(clock);
    }

    assertThat(lapsesWithin(3)).isTrue();
  }

  @Test
  void bobGetsHisOwnTenMinutesWhenHePinsTheSameEpochLater() {
    assertThat(lapsesWithin(9)).isFalse();

    pin = new ReadableEpochs.Pin(EPOCH, 2, 2, 0, List.of());

    assertThat(lapsesWithin(10)).isFalse();
  }

  @Test
  void itLastsForAsLongAsAStatementReadsIt() {
    held = List.of(EPOCH);
    assertThat(lapsesWithin(60)).isFalse();

    held = List.of();
    assertThat(lapsesWithin(2)).isTrue();
  }

  /** Lets minutes pass, and asks the timers every second. */
  private boolean lapsesWithin(int minutes) {
    GatewayStatus gateway =
        new GatewayStatus(
            new NodeId("gateway"),
            1,
            1,
            new Knowledge(new HistoryPoint(new Stamp(1, EPOCH), 0), 0, 0),
            EPOCH,
            held,
            List.of(),
            null,
            0);
    for (int second = 0; second <= 60 * minutes; second++) {
      if (!timers.lapsed(List.of(pin), List.of(gateway)).isEmpty()) {
        return true;
      }
      timers.ages().ifPresent(record -> loggedAgeSeconds = record.seconds().get(pin.serial()));
      nanos += Duration.ofSeconds(1).toNanos();
    }
    return false;
  }
}
