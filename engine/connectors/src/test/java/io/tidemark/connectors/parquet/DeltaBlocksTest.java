package io.tidemark.connectors.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForLong;
import org.junit.jupiter.api.Test;

class DeltaBlocksTest {
  @Test
  void itReadsWhatTheLibraryWritesInEveryWidthAndEndsWhereThatDoes() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    for (int width = 0; width <= Long.SIZE; width++) {
      long mask = width == 0 ? 0 : -1L >>> -width;
      for (int count : new int[] {0, 1, 2, 32, 33, 34, 128, 129, 130, 1000}) {
        long[] numbers = random.longs(count).map(number -> number & mask).toArray();
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try (var writer =
            new DeltaBinaryPackingValuesWriterForLong(64, 1 << 16, new HeapByteBufferAllocator())) {
          Arrays.stream(numbers).forEach(writer::writeLong);
          writer.getBytes().writeAllTo(out);
        }
        byte[] page = Arrays.copyOf(out.toByteArray(), out.size() + ChunkPages.PADDING);
        DeltaBlocks blocks = new DeltaBlocks(page, 0, out.size());
        long[] read = new long[count];
        blocks.read(read);

        assertThat(read).isEqualTo(numbers);
        assertThat(blocks.at).isEqualTo(out.size());
        assertThatIOException()
            .isThrownBy(() -> new DeltaBlocks(page, 0, out.size() - 1).read(read));
      }
    }
  }
}
