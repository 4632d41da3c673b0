package io.tidemark.consensus.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.fakes.SimulatedDisk;
import io.tidemark.types.NodeId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogFileTest {
  private static final List<NodeId> VOTERS = List.of(new NodeId("a"));
  private static final String PATH = "consensus/log";

  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final LogFile file = new LogFile(disk.root(), VOTERS);
  private int lastBlockStart;

  @BeforeEach
  void writeALogWhoseTailANewLeaderReplaced() {
    file.rewrite(
        Era.first(VOTERS),
        1,
        new LogContents(new LogSnapshot(new Position(1, 4), new byte[] {7}), List.of(entry(1, 5))));
    file.append(new LogFile.Update(1, 6, List.of(entry(1, 6), entry(1, 7))));
    lastBlockStart = (int) disk.usedBytes();
    file.append(new LogFile.Update(3, 6, List.of(entry(2, 6))));
  }

  @Test
  void readsBackTheSnapshotTermAndEntries() {
    LogFile.Contents contents = file.read();

    assertThat(contents.condition()).isEqualTo(DiskCondition.INTACT);
    assertThat(contents.term()).isEqualTo(3);
    assertThat(contents.history().snapshot().state()).containsExactly(7);
    assertThat(contents.history().entries()).containsExactly(entry(1, 5), entry(2, 6));
  }

  @Test
  void aBadByteIsDamageUnlessATornLastBlockExplainsIt() {
    for (int position = 0; position < disk.usedBytes(); position++) {
      disk.flipByte(PATH, position);
      LogFile.Contents contents = file.read();
      disk.flipByte(PATH, position);

      assertThat(contents.condition())
          .isEqualTo(position < lastBlockStart ? DiskCondition.DAMAGED : DiskCondition.INTACT);
      assertThat(contents.history().end())
          .isIn(Position.START, new Position(1, 5), new Position(1, 7));
    }
  }

  @Test
  void theVotersOnTheDiskCountAndNotThoseThatItIsOpenedWith() {
    assertThat(new LogFile(disk.root(), List.of(new NodeId("b"))).read().era().voters())
        .isEqualTo(VOTERS);
  }

  @Test
  void refusesANewerFormat() {
    ByteBuffer block = ByteBuffer.wrap(Blocks.frame(new byte[1])).putInt(4, 2);
    var checksum = new CRC32C();
    checksum.update(block.array(), 0, 12);
    disk.root()
        .folder("consensus")
        .replace("log", block.putInt(12, (int) checksum.getValue()).array());

    assertThatThrownBy(file::read).hasMessageContaining("has format 2");
  }

  private static Entry entry(int term, long index) {
    return new Entry(new Position(term, index), new Operation.OpenTerm());
  }
}
