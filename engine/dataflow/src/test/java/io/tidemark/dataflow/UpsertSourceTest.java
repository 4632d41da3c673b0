package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.plan.state.FailureCause;
import io.tidemark.types.SqlException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpsertSourceTest {
  private final Engine engine =
      new Engine(4, 1)
          .create(Sql.upsertSourceByTime("prices", "sku text PRIMARY KEY, price numeric"))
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
  void recordTimesAreBelievedWhateverTheClustersClockSays() {
    long now = engine.at(Instant.parse("2027-01-04T22:00:00Z")).now().toEpochMilli();
    send("a,1,0," + (now + Duration.ofDays(3650).toMillis()) + ",0,f");
    assertThat(send("a,2,1," + now + ",0,f").read("prices")).containsExactly("a,1");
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

  /** A key may be unknown only while it is tied, and must be if the tied records differ. */
  @Test
  void howPartitionsInterleaveAndWhereEpochsEndGivesNoWrongRow() {
    Random random = new Random(1);
    Map<String, Map<Integer, Event>> lastInPartition = new TreeMap<>();
    List<String> epoch = new ArrayList<>();
    int knownTies = 0;
    for (int offset = 0; offset < 3000; offset++) {
      String key = "k" + (offset / 10 + random.nextInt(5));
      Map<Integer, Event> last = lastInPartition.computeIfAbsent(key, _ -> new HashMap<>());
      int partition = random.nextInt(3);
      int time = (last.containsKey(partition) ? last.get(partition).time : 0) + random.nextInt(3);
      Event event = new Event(key, random.nextInt(3), partition, time, offset);
      last.put(partition, event);
      epoch.add(event.toString());
      if (random.nextInt(20) == 0) {
        Collections.shuffle(epoch, random);
        send(epoch.toArray(String[]::new));
        epoch.clear();
        for (Map<Integer, Event> events : lastInPartition.values()) {
          knownTies += checkKey(events.values()) ? 1 : 0;
        }
      }
    }
    assertThat(knownTies).isPositive();
  }

  /** Takes a key's last record in each partition, and returns whether it is tied and known. */
  private boolean checkKey(Collection<Event> events) {
    int time = events.stream().mapToInt(Event::time).max().orElseThrow();
    List<Event> latest = events.stream().filter(event -> event.time == time).toList();
    try {
      List<String> rows = engine.lookUp("prices", latest.getFirst().key);
      assertThat(latest).allSatisfy(event -> assertThat(rows).isEqualTo(event.rows()));
      return latest.size() > 1;
    } catch (SqlException e) {
      assertThat(e).hasMessageContaining("one millisecond");
      assertThat(latest).hasSizeGreaterThan(1);
      return false;
    }
  }

  /** One without a price is a tombstone. */
  private record Event(String key, int price, int partition, int time, int offset) {
    List<String> rows() {
      return price == 0 ? List.of() : List.of(key + "," + price);
    }

    @Override
    public String toString() {
      return "%s,%d,%d,%d,%d,%b".formatted(key, price, partition, time, offset, price == 0);
    }
  }

  @Test
  void aTieLeavesTheRowUnknownUnlessBothAreEqual() {
    send("same,1,0,5,0,f", "gone,NULL,0,5,1,t", "other,1,0,5,2,f", "deleted,1,1,5,0,f");
    send("same,1,1,5,1,f", "gone,NULL,1,5,2,t", "other,2,1,5,3,f", "deleted,NULL,0,5,3,t");
    assertThat(engine.lookUp("prices", "same")).containsExactly("same,1");
    assertThat(engine.lookUp("prices", "gone")).isEmpty();
    assertIsTied("other", "deleted");

    // The other partition's record may be later than these too, whatever their own times.
    engine.restart();
    send("same,2,1,4,4,f", "gone,2,1,5,5,f", "other,3,1,5,6,f");
    assertIsTied("same", "gone", "other");

    send("same,3,0,6,4,f", "gone,NULL,0,6,5,t", "other,4,1,6,7,f", "deleted,NULL,2,6,0,t");
    assertThat(send("other,5,1,6,8,f").read("total")).containsExactly("2,8");
  }

  private void assertIsTied(String... keys) {
    for (String key : keys) {
      assertThatThrownBy(() -> engine.lookUp("prices", key))
          .hasMessageContaining("one millisecond");
    }
  }

  /** Each is a row, a tombstone or a rejected record. A space ends an epoch. */
  @ParameterizedTest
  @ValueSource(strings = {"RR", "R R", "RT", "R T", "T R", "T T", "R X", "X R"})
  void withoutTheOptionAKeyInASecondPartitionFailsItsEpoch(String epochs) {
    Engine strict =
        new Engine(4, 1)
            .create(Sql.upsertSource("\"order\"", "sku text PRIMARY KEY, price numeric"))
            .create("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM \"order\"");
    int partition = 0;
    for (int kind : epochs.chars().toArray()) {
      if (kind == ' ') {
        strict.commit();
      } else {
        String event = "a,1,%d,%1$d,7,%b,NULL,%b".formatted(partition++, kind == 'T', kind == 'X');
        strict.send(strict.relation("order"), List.of(Rows.parse(event)));
      }
    }
    assertThatThrownBy(strict::commit)
        .isInstanceOfSatisfying(
            ViewFailure.class, e -> assertThat(e.kind()).isEqualTo(FailureCause.KEY_MOVED))
        .hasMessageEndingWith(
            "ALTER SOURCE <name> SET (key_order = 'record_time'); ALTER SOURCE <name> RESUME");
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
