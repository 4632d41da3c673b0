package io.tidemark.connectors.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageCompressionTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 100_000})
  void theOlderLz4IsReadWithHadoopsLengthsAndWithout(int size) throws IOException {
    byte[] plain = "x".repeat(size).getBytes(UTF_8);
    byte[] block = new byte[PageCompression.bound(size)];
    int length = PageCompression.LZ4_RAW.compress(plain, size, block);
    ByteBuffer framed =
        ByteBuffer.allocate(8 + length).putInt(size).putInt(length).put(block, 0, length).flip();

    for (ByteBuffer packed : List.of(framed, ByteBuffer.wrap(block, 0, length))) {
      byte[] unpacked = new byte[size];
      PageCompression.decompress(CompressionCodecName.LZ4, packed, ByteBuffer.wrap(unpacked));
      assertThat(unpacked).isEqualTo(plain);
    }
  }
}
