package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.source.IdType;
import io.tidemark.plan.source.OtherFields;
import io.tidemark.plan.source.RecordNote;
import io.tidemark.types.SqlException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Two of MongoDB's documents share a key, and their partitions are read at different speeds. */
class MixedIdsTest {
  private final Engine engine =
      new Engine(4, 1)
          .create(Sql.upsertSourceByTime("items", "id int PRIMARY KEY, n int"))
          .create("CREATE MATERIALIZED VIEW copy AS SELECT * FROM items");

  @Test
  void aKeyGivesTheDocumentsThatExistOrAnError() {
    Random random = new Random(1);
    int answers = 0;
    for (int key = 0; key < 200; key++) {
      Map<Integer, String> documents = new TreeMap<>();
      long[] millis = {1, 1};
      List<String> epoch = new ArrayList<>();
      for (int offset = 0; offset < 12; offset++) {
        int document = random.nextInt(2);
        int partition = document * (key % 2);
        boolean deletes = documents.remove(document) != null && random.nextInt(3) > 0;
        if (!deletes) {
          documents.put(document, key + "," + offset);
        }
        IdType type = deletes ? IdType.NONE : List.of(IdType.NUMBER, IdType.STRING).get(document);
        byte[] note = new RecordNote(document, 0, OtherFields.NONE, null).toBytes(type);
        millis[partition] += random.nextInt(5);
        epoch.add(
            "%d,%d,%d,%d,%d,%s,NULL,f,%d,0,\\x%s"
                .formatted(
                    key,
                    offset,
                    partition,
                    millis[partition],
                    offset,
                    deletes,
                    Long.MIN_VALUE,
                    HexFormat.of().formatHex(note)));
        if (random.nextBoolean()) {
          engine.send(engine.relation("items"), epoch.stream().map(Rows::parse).toList()).commit();
          epoch.clear();
          try {
            assertThat(engine.lookUp("copy", "" + key))
                .containsExactlyElementsOf(documents.values());
            answers += documents.size();
          } catch (SqlException e) {
            assertThat(e).hasMessageContaining("ids of two types");
            assertThat(documents).isNotEmpty();
          }
        }
      }
    }
    assertThat(answers).isGreaterThan(200);
  }
}
