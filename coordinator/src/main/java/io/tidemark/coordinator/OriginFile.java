package io.tidemark.coordinator;

import io.tidemark.protocol.Origin;
import io.tidemark.runtime.Codec;
import io.tidemark.runtime.Disk;
import java.util.Optional;

/** The file from which a restored cluster's first leader learns where to go on. */
public final class OriginFile {
  private static final String NAME = "origin";

  private OriginFile() {}

  public static void write(Disk disk, Origin origin) {
    disk.replace(NAME, Codec.encode(origin));
  }

  static Optional<Origin> read(Disk disk) {
    return disk.list().contains(NAME)
        ? Optional.of(Codec.decode(disk.readAll(NAME), Origin.class))
        : Optional.empty();
  }
}
