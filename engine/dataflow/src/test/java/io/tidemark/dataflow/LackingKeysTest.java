package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An event is its row, partition, record time, offset and whether it is a tombstone. */
class LackingKeysTest {
  private final Engine engine =
      new Engine(2, 1)
          .create(Sql.upsertSource("first", "id int PRIMARY KEY, n int"))
          .create(Sql.upsertSource("second", "note text, id bigint PRIMARY KEY, n int"))
          .create(Sql.upsertSource("named", "id text PRIMARY KEY, n int"));

  private void send(String source, String... events) {
    engine.send(engine.relation(source), Arrays.stream(events).map(Rows::parse).toList()).commit();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "x,1,7,0,10,0,f; true",
        "x,1,7,0,50,0,f; true",
        "x,1,7,0,60,1,f; false",
        "x,1,7,1,40,1,f; false",
        "NULL,1,NULL,1,50,0,t; false",
        "x,2,7,0,10,0,f; false"
      })
  void onlyARowThatTheDeleteWouldHaveRemovedCounts(String event, boolean revives) {
    send("first", "1,7,0,10,0,f", "1,NULL,1,50,0,t");
    send("second", event);

    assertThat(engine.mayLackKeys("first", "second", false)).isEqualTo(revives);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "x,2,7,1,50,0,f; true",
        "x,1,7,0,10,0,f; true",
        "NULL,1,NULL,0,10,0,t; true",
        "NULL,1,7,1,50,0,f,\\x01,f,0; true",
        "x,1,7,1,50,0,f; false",
        "x,1,8,0,60,0,f; false",
        "NULL,1,NULL,1,60,1,t; false"
      })
  void aRowIsLostUnlessTheOtherSourceHasItWholeOrSomethingLater(String event, boolean lost) {
    send("first", "1,7,1,50,0,f");
    send("second", event);

    assertThat(engine.mayLackKeys("first", "second", true)).isEqualTo(lost);
  }

  @Test
  void oneKeyAmongManyDeletedOnesIsFound() {
    send(
        "first",
        IntStream.range(0, 5000)
            .mapToObj(n -> n + ",NULL,1,50," + n + ",t")
            .toArray(String[]::new));
    assertThat(engine.mayLackKeys("first", "second", false)).isFalse();

    send("second", "x,4321,7,0,10,0,f");
    assertThat(engine.mayLackKeys("first", "second", false)).isTrue();
  }

  @Test
  void aRowInDoubtIsNoDelete() {
    send("first", "1,7,1,50,0,f", "1,NULL,1,60,1,f,NULL,t,NULL");
    send("second", "x,1,7,0,10,0,f");

    assertThat(engine.mayLackKeys("first", "second", false)).isFalse();
  }

  @Test
  void keysOfAnotherTypeCannotBeCompared() {
    send("first", "1,7,0,10,0,f");
    assertThat(engine.mayLackKeys("first", "named", false)).isFalse();

    send("first", "1,NULL,0,20,1,t");
    assertThat(engine.mayLackKeys("first", "named", false)).isTrue();
  }
}
