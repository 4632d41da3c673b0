package io.tidemark.connectors.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.MemoryStore;
import io.tidemark.plan.catalog.FilePlace;
import io.tidemark.runtime.ObjectStore.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepeatedUploadsTest {
  /** The ETags are those of 9 MiB of zeros: whole, in one part, and in parts of 8 and of 5 MiB. */
  @ParameterizedTest
  @CsvSource({
    "b82b4ab87e44976024abc14a1670dac0, true",
    "50ff45f65d30e4223f09cc313a1db7ed-1, true",
    "d126ef08817d0490e207e456cb0ae080-2, true",
    "0dcfb490d7b52ad0947c3f34e846f6a3-2, true",
    "0dcfb490d7b52ad0947c3f34e846f6a3-3, false",
    "1767225600000, false"
  })
  void onlyTheOldETagShowsThatTheBytesAreTheSame(String tag, boolean proves) {
    byte[] bytes = new byte[9 << 20];
    assertThat(isProven(bytes, tag)).isEqualTo(proves);
    bytes[bytes.length - 1] = 1;
    assertThat(isProven(bytes, tag)).isFalse();
  }

  private static boolean isProven(byte[] bytes, String tag) {
    MemoryStore store = new MemoryStore();
    store.objects.put("a.parquet", bytes);
    List<Version> found = new ArrayList<>();
    store.walk("", found::add);
    return new RepeatedUploads(
            new FileFolder(FilePlace.of("test", Map.of("url", "file:///lake/")), store))
        .hasSameBytes(new Version("a.parquet", bytes.length, tag), found.getFirst(), () -> false);
  }
}
