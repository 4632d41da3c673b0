package io.tidemark.storage.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.TableId;
import io.tidemark.storage.memory.Memory;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowMapTest {
  private static final int KEYS = 200_000;

  private final Memory memory = new Memory(1 << 30);
  private final RowMap map = new RowMap(memory, new TableId(new RelationId(1), 0, true), 0);
  private final NavigableSet<Integer> model = new TreeSet<>();

  @Test
  void aLargeTableStaysInOrderAsRangesComeAndGo() {
    Random random = new Random(1);
    for (int round = 0; round < 4; round++) {
      random.ints(KEYS / 2, 0, KEYS).forEach(this::add);
      int from = round * KEYS / 5;
      List.copyOf(model.subSet(from, from + KEYS / 2)).forEach(this::remove);
      List<Integer> scanned = new ArrayList<>();
      map.forEach(row -> scanned.add(Ints.fromByteArray(Row.keyBytes(row))));
      assertThat(scanned).isEqualTo(List.copyOf(model));
    }
    map.free();
    assertThat(memory.usedBytes()).isZero();
  }

  @Test
  void keysWithLongCommonStartsStayInOrder() {
    Random random = new Random(2);
    NavigableSet<String> texts = new TreeSet<>();
    for (int step = 0; step < 60_000; step++) {
      String text = text(random);
      Key key = map.newKey().set(text.getBytes(UTF_8));
      if (texts.add(text)) {
        map.add(map.seek(key), key, Row.bytes(key.length(), Row.DELETED));
      } else {
        texts.remove(text);
        map.remove(map.seek(key), key);
      }
      if (step % 20 == 0) {
        String from = text(random);
        String to = random.nextBoolean() ? from + "5" : from + "~";
        KeyRange range = new KeyRange(from.getBytes(UTF_8), to.getBytes(UTF_8));
        NavigableSet<String> expected = texts.subSet(from, true, to, false);
        RowPage page = new RowPage();
        map.collect(new ScanPosition(range, null), 100, page);
        assertThat(keysOf(page)).isEqualTo(expected.stream().limit(100).toList());
        map.collectBackward(range, 100, page);
        assertThat(keysOf(page)).isEqualTo(expected.reversed().stream().limit(100).toList());
      }
    }
    List<String> scanned = new ArrayList<>();
    map.forEach(row -> scanned.add(new String(Row.keyBytes(row), UTF_8)));
    assertThat(scanned).isEqualTo(List.copyOf(texts));
  }

  private static String text(Random random) {
    return "prefix\0\0".repeat(random.nextInt(9))
        + "a-shop-with-a-name".substring(random.nextInt(3) * 9)
        + random.nextInt(1 << random.nextInt(1, 14));
  }

  private static List<String> keysOf(RowPage page) {
    return IntStream.range(0, page.size())
        .mapToObj(i -> new String(Row.keyBytes(page.row(i)), UTF_8))
        .toList();
  }

  @Test
  void aGuessedPlaceLeadsToTheRightLeafHoweverWrongItIs() {
    Random random = new Random(3);
    for (int step = 0; step < KEYS; step++) {
      int number = random.nextInt(KEYS / 2);
      Key key = key(number);
      key.place = random.nextInt(5000);
      if (model.add(number)) {
        map.add(map.seek(key), key, Row.bytes(Integer.BYTES, Row.DELETED));
      } else {
        model.remove(number);
        map.remove(map.seek(key), key);
      }
    }
    List<Integer> scanned = new ArrayList<>();
    map.forEach(row -> scanned.add(Ints.fromByteArray(Row.keyBytes(row))));
    assertThat(scanned).isEqualTo(List.copyOf(model));
  }

  @Test
  void aHintNeverLeadsToARowThatHasMovedOrGone() {
    BytesVector keys = new BytesVector();
    for (int number : List.of(1, 2)) {
      add(number);
      keys.add(Ints.toByteArray(number));
    }
    Probes probes = new Probes(map, keys);
    probes.prepare(0);
    long moved = map.move(map.seek(key(1)), key(1), Row.bytes(Integer.BYTES, 100));
    remove(2);

    assertThat(probes.find(0)).isEqualTo(moved);
    assertThat(probes.find(1)).isEqualTo(Row.NONE);
  }

  private void add(int number) {
    if (model.add(number)) {
      map.add(map.seek(key(number)), key(number), Row.bytes(Integer.BYTES, Row.DELETED));
    }
  }

  private void remove(int number) {
    model.remove(number);
    map.remove(map.seek(key(number)), key(number));
  }

  private Key key(int number) {
    return map.newKey().set(Ints.toByteArray(number));
  }
}
