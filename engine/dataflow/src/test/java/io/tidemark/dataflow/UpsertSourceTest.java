package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BinaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpsertSourceTest {
  private final Engine engine =
      new Engine(4, 1)
          .create(Sql.upsertSource("prices", "sku text PRIMARY KEY, price numeric"))
          .create("CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(price) FROM prices");

  /** An event is its row, partition, record time, offset and whether it is a tombstone. */
  private Engine send(String... events) {
    return engine
        .send(engine.relation("prices"), Arrays.stream(events).map(Rows::parse).toList())
        .commit();
  }

  @Test
  void offsetsOrderThePartitionsRecordsWhateverTheirTimes() {
    send("a,2,0,50,1,f", "a,1,0,90,0,f", "b,5,0,10,2,f", "b,NULL,0,10,3,t", "c,NULL,0,10,4,t");
    assertThat(engine.read("prices")).containsExactly("a,2");
    assertThat(send("a,3,0,20,5,f").lookUp("prices", "a")).containsExactly("a,3");
    assertThat(engine.read("total")).containsExactly("1,3");
  }

  @Test
  void aKeyInSeveralPartitionsGoesByRecordTime() {
    assertThat(send("a,2,1,50,0,f", "a,1,0,40,7,f").read("prices")).containsExactly("a,2");
    assertThat(send("a,NULL,0,45,8,t").read("prices")).containsExactly("a,2");
    assertThat(send("a,4,0,55,9,f").read("total")).containsExactly("1,4");
  }

  @Test
  void aTimeFarAheadDoesNotKeepAKeyFromTheRecordsOfToday() {
    long now = engine.at(Instant.parse("2027-01-04T22:00:00Z")).now().toEpochMilli();
    send("a,1,0," + (now + Duration.ofDays(3650).toMillis()) + ",0,f");
    assertThat(send("a,2,1,50,0,f").read("prices")).containsExactly("a,1");
    assertThat(send("a,3,1," + now + ",1,f").read("prices")).containsExactly("a,3");
    assertThat(send("a,4,0," + (now - 1) + ",1,f").read("total")).containsExactly("1,3");

    send("b,1,1," + (now + Duration.ofHours(2).toMillis()) + ",2,f");
    send("b,2,0," + now + ",2,f");
    assertOrderIsUnknown("b");
  }

  @Test
  void aRecordThatWasWrittenJustNowTakesItsKeyFromOneThatIsDatedAhead() {
    long now = engine.at(Instant.parse("2027-01-04T22:00:00Z")).now().toEpochMilli();
    String event = "a,%d,0,%d,%1$d,f,NULL,f,NULL,%d";
    send("a,1,1," + (now + 60_000) + ",0,f");
    send(event.formatted(2, now, now - 60_000));
    assertOrderIsUnknown("a");
    send(event.formatted(3, now - 60_000, now));
    assertOrderIsUnknown("a");
    assertThat(send(event.formatted(4, now, now - 2000)).read("prices")).containsExactly("a,4");
  }

  /** F is dated a day ahead in one partition, and D deletes in another. A space ends an epoch. */
  @ParameterizedTest
  @ValueSource(strings = {"FD", "F D", "D F", "FFD", "D F F"})
  void inABacklogATimeThatIsAheadDecidesNothing(String epochs) {
    long now = engine.at(Instant.parse("2027-01-04T22:00:00Z")).now().toEpochMilli();
    AtomicInteger offset = new AtomicInteger();
    String ahead = "a,1,0," + (now + Duration.ofDays(1).toMillis()) + ",%d,f";
    String delete = "a,NULL,1," + (now - 600_000) + ",%d,t";
    for (String epoch : epochs.split(" ", -1)) {
      send(
          epoch
              .chars()
              .mapToObj(kind -> (kind == 'F' ? ahead : delete).formatted(offset.getAndIncrement()))
              .toArray(String[]::new));
    }
    assertOrderIsUnknown("a");
    assertThatThrownBy(() -> engine.read("total")).hasMessageContaining("dated ahead");

    send("a,7,1,%d,9,f,NULL,f,NULL,%1$d".formatted(now));
    assertThat(engine.read("total")).containsExactly("1,7");
  }

  @Test
  void aFastClockDoesNoHarmWhereTheOrderIsPlain() {
    long now = engine.at(Instant.parse("2027-01-04T22:00:00Z")).now().toEpochMilli();
    long ahead = now + 300_000;
    send("stays,1,0," + ahead + ",0,f", "stays,2,0," + now + ",1,f");
    send("long ago,1,0," + (now - 3_600_000) + ",2,f", "long ago,2,1," + ahead + ",0,f");
    send("one clock,1,0," + (ahead - 60_000) + ",3,f", "one clock,2,1," + ahead + ",1,f");
    send("gone,NULL,0," + now + ",4,t", "gone,NULL,1," + ahead + ",2,t");
    send("seen,1,0," + now + ",5,f");
    send("seen,2,1," + ahead + ",3,f,NULL,f,NULL," + now);
    assertThat(engine.read("prices"))
        .containsExactlyInAnyOrder("stays,2", "long ago,2", "one clock,2", "seen,2");
  }

  @Test
  void aRivalThatIsAheadTooExcusesNoFalseTime() {
    long now = engine.at(Instant.parse("2027-01-04T22:00:00Z")).now().toEpochMilli();
    String first = ",1,0," + (now + Duration.ofMinutes(50).toMillis()) + ",0,f";
    String near = ",2,1," + (now + Duration.ofMinutes(2).toMillis()) + ",0,f";
    String far = ",2,1," + (now + Duration.ofMinutes(49).toMillis()) + ",0,f";
    String delete = ",NULL,1," + now + ",1,t";
    send("a" + first, "a" + near, "a" + delete, "b" + first, "b" + far, "b" + delete);
    send("c" + first, "d" + near, "d" + delete);
    send("c" + far, "c" + delete, "d" + first);
    assertOrderIsUnknown("a");
    assertOrderIsUnknown("b");
    assertOrderIsUnknown("c");
    assertOrderIsUnknown("d");
  }

  private void assertOrderIsUnknown(String key) {
    assertThatThrownBy(() -> engine.lookUp("prices", key)).hasMessageContaining("dated ahead");
  }

  @Test
  void anOlderRecordOfAnotherPartitionLeavesADeletedKeyDeleted() {
    send("a,2,1,10,0,f", "a,NULL,1,50,1,t", "b,NULL,1,50,2,t");
    assertThat(send("a,1,0,40,7,f", "b,1,0,40,8,f").read("prices")).isEmpty();
    assertThat(send("a,3,0,60,9,f").read("total")).containsExactly("1,3");
  }

  @Test
  void aDeletedKeyKeepsOneTombstoneUntilItComesBack() {
    int oneKey = send("a,2,0,1,0,f").storedRows();
    send("b,2,0,1,1,f");
    assertThat(send("b,NULL,0,1,2,t").storedRows()).isEqualTo(oneKey + 1);
    assertThat(send("b,3,0,1,3,f").storedRows()).isEqualTo(oneKey + 1);
  }

  @Test
  void howPartitionsInterleaveAndWhereEpochsEndDoesNotMatter() {
    Random random = new Random(1);
    Map<String, Event> latestInTime = new TreeMap<>();
    Map<List<Object>, Event> lastInPartition = new HashMap<>();
    List<String> epoch = new ArrayList<>();
    for (int offset = 0; offset < 3000; offset++) {
      Event event =
          new Event(
              "k" + (offset / 10 + random.nextInt(5)),
              random.nextInt(3),
              random.nextInt(6),
              offset,
              random.nextInt(3) == 0);
      latestInTime.merge(
          event.key(),
          event,
          BinaryOperator.maxBy(
              Comparator.comparingInt(Event::time).thenComparingInt(Event::partition)));
      lastInPartition.put(List.of(event.key(), event.partition()), event);
      epoch.add(event.toString());
      if (random.nextInt(20) == 0) {
        Collections.shuffle(epoch, random);
        assertThat(send(epoch.toArray(String[]::new)).read("prices"))
            .containsExactlyInAnyOrderElementsOf(
                latestInTime.values().stream()
                    .map(top -> lastInPartition.get(List.of(top.key(), top.partition())))
                    .filter(last -> !last.tombstone())
                    .map(last -> last.key() + "," + last.offset())
                    .toList());
        epoch.clear();
      }
    }
  }

  /** Its price is its offset. */
  private record Event(String key, int partition, int time, int offset, boolean tombstone) {
    @Override
    public String toString() {
      return "%s,%d,%d,%d,%d,%s"
          .formatted(key, offset, partition, time, offset, tombstone ? "t" : "f");
    }
  }

  @Test
  void aValueThatIsLeftOutComesFromTheKeysLastRecordInAnyPartition() {
    String withoutPrice = ",NULL,1,30,0,f,\\x02,f," + Long.MIN_VALUE;
    send("a,1,0,10,0,f", "b,1,0,10,1,f");
    send("a" + withoutPrice, "a,2,0,20,2,f", "b" + withoutPrice);
    assertThat(send("b,2,0,20,3,f").read("prices")).containsExactly("a,2", "b,2");
    send("b,3,1,40,2,f");
    assertThat(send("b,9,0,25,4,f").read("total")).containsExactly("2,5");
  }

  @Test
  void aValueIsNotTakenFromBeforeAHoleInTheLog() {
    send("a,1,0,10,0,f", "b,1,0,20,2,f");
    send("a,NULL,0,30,3,f,\\x02,f,20", "b,NULL,0,30,4,f,\\x02,f,20");
    send("a,NULL,0,40,5,f,\\x02,f,0");
    assertThatThrownBy(() -> engine.lookUp("prices", "a")).hasMessageContaining("offset 5");
    assertThat(engine.lookUp("prices", "b")).containsExactly("b,1");
    assertThat(engine.read("tidemark.rejected_events"))
        .map(row -> row.split(",", -1)[2])
        .containsExactly("3", "5");
  }
}
