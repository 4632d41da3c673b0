package io.tidemark.coordinator;

import io.tidemark.protocol.Origin;
import io.tidemark.runtime.Codec;
import io.tidemark.runtime.Disk;
import io.tidemark.runtime.Stored;
import java.util.Optional;

/** The file from which a restored cluster's first leader learns where to go on. */
public final class OriginFile {
  private static final String NAME = "origin";

  private static final int FORMAT = 1;

  /** The file's contents. */
  @Stored("origin-file")
  record Saved(int format, Origin origin) {}

  private OriginFile() {}

  public static void write(Disk disk, Origin origin) {
    disk.replace(NAME, Codec.encode(new Saved(FORMAT, origin)));
  }

  static Optional<Origin> read(Disk disk) {
    return disk.list().contains(NAME)
        ? Optional.of(
            Codec.decodeStored(disk.readAll(NAME), Saved.class, FORMAT, "the file \"origin\"")
                .origin())
        : Optional.empty();
  }
}
