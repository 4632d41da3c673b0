package io.tidemark.dataflow.upsert;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.source.ChangePosition;
import io.tidemark.plan.source.OtherFields;
import io.tidemark.plan.source.RecordNote;
import java.util.HexFormat;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecordNoteTest {
  @Test
  void aNoteOfRelease040KeepsItsMeaningAndItsBytes() {
    byte[] stored =
        HexFormat.of().parseHex("01000000072b02f0a6176b000000012c2d2e2f300000000000000007012a");
    RecordNote note = RecordNote.read(stored, 0);
    assertThat(note.addedColumns()).isEqualTo(1);
    assertThat(note.position()).isEqualTo(new ChangePosition(1, 2, 3, 4, 5, 6, 7, true));
    // The first two agree in the two bytes that it has stored.
    assertThat(Stream.of("stock", "c15944", "note", "price"))
        .map(name -> note.otherFields().mayInclude(OtherFields.hashOf(name), false))
        .containsExactly(true, true, true, false);
    assertThat(note.toBytes()).isEqualTo(stored);
  }
}
