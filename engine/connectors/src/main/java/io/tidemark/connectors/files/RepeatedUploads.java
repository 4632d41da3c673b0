package io.tidemark.connectors.files;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tidemark.runtime.ObjectStore.Version;
import io.tidemark.runtime.ObjectStoreFailure;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Judges the large files that have been written again with the same size and footer. A corrected
 * value may change neither, so only the old ETag can show that the bytes are the same: it is their
 * MD5, or that of the MD5s of the upload's parts. One thread uses it at a time.
 */
final class RepeatedUploads {
  private static final Pattern ETAG = Pattern.compile("(\\p{XDigit}{32})(?:-(\\d{1,5}))?");
  private static final int MIB = 1 << 20;

  /** An ETag does not say how large its parts were. These are the sizes of the usual tools. */
  private static final long[] PART_MIBS = {8, 5, 16, 64, 128, 10, 15, 32, 50, 100};

  @SuppressWarnings("deprecation") // S3 has chosen it.
  private static final HashFunction MD5 = Hashing.md5();

  private final FileFolder folder;
  private final Map<Version, Boolean> verdicts = new HashMap<>();

  RepeatedUploads(FileFolder folder) {
    this.folder = folder;
  }

  void keepOnly(Set<Version> objects) {
    verdicts.keySet().retainAll(objects);
  }

  /** Reads the present version through, once, if that can prove it. */
  boolean hasSameBytes(Version old, Version now, BooleanSupplier isOver) {
    return verdicts.computeIfAbsent(now, _ -> hasTag(now, old.version(), isOver));
  }

  ObjectStoreFailure doubtAbout(Version old, Version now) {
    return ObjectStoreFailure.unreadable(
        ("%s has been written again and may have other values, since its %s is %s and was %s; put it back as it"
                + " was, or name it in the option expired_files to backfill without it, or read it anew: name"
                + " it in skip_files, take it off again, and replace the views")
            .formatted(
                folder.place().urlOf(now.name()),
                folder.place().isFolder() ? "time of modification" : "ETag",
                now.version(),
                old.version()));
  }

  private boolean hasTag(Version object, String tag, BooleanSupplier isOver) {
    Matcher parsed = ETAG.matcher(tag);
    if (!parsed.matches()) {
      return false;
    } else if (parsed.group(2) == null) {
      return hash(object, 0, object.bytes(), isOver).hash().toString().equals(tag);
    }
    int parts = Integer.parseInt(parsed.group(2));
    return (parts == 1 ? LongStream.of(object.bytes()) : LongStream.of(PART_MIBS).map(n -> n * MIB))
        .filter(size -> Math.ceilDiv(object.bytes(), size) == parts)
        .anyMatch(size -> {
          Hasher all = MD5.newHasher();
          for (long from = 0; from < object.bytes(); from += size) {
            long to = Math.min(from + size, object.bytes());
            all.putBytes(hash(object, from, to, isOver).hash().asBytes());
          }
          return all.hash().toString().equals(parsed.group(1));
        });
  }

  private Hasher hash(Version object, long from, long to, BooleanSupplier isOver) {
    Hasher hasher = MD5.newHasher();
    for (long at = from; at < to && !isOver.getAsBoolean(); at += 4 * MIB) {
      hasher.putBytes(folder.store().read(object, at, (int) Math.min(4 * MIB, to - at)));
    }
    return hasher;
  }
}
