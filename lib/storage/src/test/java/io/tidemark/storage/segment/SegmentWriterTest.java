package io.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.runtime.Disk;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Frame;
import io.tidemark.storage.format.FrameFile;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentWriterTest {
  private static final int TABLES = 2000;
  private static final byte[] KEY = {1};
  private static final byte[] VALUE = new byte[2000];

  private record OneFile(Disk.File nextFile, long maxFileBytes) implements SegmentWriter.Target {}

  @Test
  void manySmallTablesDoNotGatherOnTheHeap() {
    SimulatedNode machine = new Simulation(1).addNode(new NodeId("a"), _ -> {});
    machine.start();
    Disk.File file = machine.platform().disk().create("segment");
    SegmentWriter writer =
        new SegmentWriter(
            new OneFile(file, Long.MAX_VALUE),
            0,
            Directory.NOTHING_OLDER,
            List.of(new Stamp(1, 1)));

    for (int table = 1; table <= TABLES; table++) {
      writer.write(
          new TableId(new RelationId(table), 0, false),
          VALUE.length,
          records -> {
            records.begin(KEY, 0, KEY.length);
            records.add(0, VALUE, 0, VALUE.length);
            records.end();
            return false;
          });
      assertThat((long) table * VALUE.length - file.size()).isLessThan(512 << 10);
    }
    writer.finish();

    FrameFile frames = new FrameFile("segment", file);
    assertThat(Directory.read(frames).parts().values())
        .hasSize(TABLES)
        .allSatisfy(part ->
            assertThat(Frame.BLOCK.open(frames.readAt(part.start())).number())
                .isEqualTo(part.start()));
  }
}
