package io.tidemark.coordinator;

import io.tidemark.protocol.RestorePoint;
import io.tidemark.runtime.Disk;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.runtime.codec.Stored;
import java.util.Optional;

/** The file from which a restored cluster's first leader learns where to go on. */
public final class RestorePointFile {
  private static final String NAME = "origin";

  private static final int FORMAT = 1;

  /** The file's contents. */
  @Stored("origin-file")
  record Saved(int format, RestorePoint origin) {}

  private RestorePointFile() {}

  public static void write(Disk disk, RestorePoint origin) {
    disk.replace(NAME, Codec.encodeCompactly(new Saved(FORMAT, origin)));
  }

  static Optional<RestorePoint> read(Disk disk) {
    return disk.list().contains(NAME)
        ? Optional.of(
            Codec.decodeStored(disk.readAll(NAME), Saved.class, FORMAT, "the file \"origin\"")
                .origin())
        : Optional.empty();
  }
}
