package io.tidemark.connectors.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.connectors.SourceType;
import io.tidemark.plan.catalog.ArchiveOptions;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.runtime.ObjectStoreFailure;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** An archive's object store, with checksums on the small objects that are not Parquet. */
record ArchiveStore(ArchiveOptions options, Supplier<ObjectStore> opener) {
  static ArchiveStore of(ArchiveOptions options, SourceType.Surroundings node) {
    return new ArchiveStore(options, () -> node.objectStore(options.store()));
  }

  ObjectStore objects() {
    options
        .missingSecrets()
        .ifPresent(reason -> {
          throw new ObjectStoreFailure(reason, false);
        });
    return opener.get();
  }

  /** Returns false if there is such a note already. */
  boolean createNote(String name, Object note) {
    String json = JsonMapper.shared().writeValueAsString(note);
    return objects().create(name, (checksumOf(json) + json + "\n").getBytes(UTF_8));
  }

  /** Returns null if there is none. */
  <T> @Nullable T findNote(String name, Class<T> type) {
    byte[] bytes = orNull(() -> objects().read(name));
    if (bytes == null) {
      return null;
    }
    String text = new String(bytes, UTF_8).strip();
    String json = text.substring(text.indexOf(' ') + 1);
    if (!text.equals(checksumOf(json) + json)) {
      throw damaged(name, "its checksum is wrong");
    }
    return JsonMapper.shared().readValue(json, type);
  }

  /** Makes a call for an object that may not exist. */
  static byte @Nullable [] orNull(Supplier<byte[]> read) {
    try {
      return read.get();
    } catch (ObjectStoreFailure e) {
      if (e.isGone()) {
        return null;
      }
      throw e;
    }
  }

  ObjectStoreFailure damaged(String name, String sign) {
    return ObjectStoreFailure.unreadable(
        "%s/%s is damaged, or is not this archive's: %s".formatted(options.url(), name, sign));
  }

  ObjectStoreFailure missing(String name) {
    return ObjectStoreFailure.unreadable("%s/%s is missing".formatted(options.url(), name));
  }

  static int checksum(byte[] bytes, int from, int to) {
    CRC32C sum = new CRC32C();
    sum.update(bytes, from, to - from);
    return (int) sum.getValue();
  }

  private static String checksumOf(String json) {
    byte[] bytes = json.getBytes(UTF_8);
    return "%08x ".formatted(checksum(bytes, 0, bytes.length));
  }
}
