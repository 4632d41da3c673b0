package io.tidemark.coordinator.backup;

import io.tidemark.protocol.BackupPrefix;
import io.tidemark.runtime.ObjectStore.Listed;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What a store lists of a backup's objects with numbers in a range. There may be millions, so they
 * go by the hashes of their names.
 */
final class ObjectListing {
  private final int[] hashes;
  private final Map<String, Long> manifestMillis = new HashMap<>();

  /** Some that are newer than the manifest with their number. A later one may name them. */
  private final Map<Integer, Listed> late = new HashMap<>();

  /** Asks the store, and so blocks. */
  ObjectListing(BackupPrefix prefix, long first, long last, int mostLate) {
    IntStream.Builder all = IntStream.builder();
    prefix
        .manifestsWithin(first, last)
        .forEach(each -> {
          all.add(each.name().hashCode());
          manifestMillis.put(each.name(), each.writtenMillis());
        });
    prefix
        .dataWithin(first, last)
        .forEach(each -> {
          all.add(each.name().hashCode());
          if (late.size() < mostLate && isAfter(each, BackupPrefix.numberOf(each.name()))) {
            late.put(each.name().hashCode(), each);
          }
        });
    hashes = all.build().sorted().toArray();
  }

  boolean has(int nameHash) {
    return Arrays.binarySearch(hashes, nameHash) >= 0;
  }

  /** Returns those of some data objects that were written after a manifest. */
  List<Listed> writtenAfter(long manifest, int... nameHashes) {
    return Arrays.stream(nameHashes)
        .mapToObj(late::get)
        .filter(each -> each != null && isAfter(each, manifest))
        .toList();
  }

  private boolean isAfter(Listed object, long manifest) {
    return object.writtenMillis()
        > manifestMillis.getOrDefault(BackupPrefix.manifestName(manifest), Long.MAX_VALUE);
  }

  /** Returns whether a manifest was written after the next one. */
  boolean isRewritten(long manifest) {
    String name = BackupPrefix.manifestName(manifest);
    return isAfter(new Listed(name, manifestMillis.getOrDefault(name, 0L)), manifest + 1);
  }
}
