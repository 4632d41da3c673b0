package io.tidemark.server.backup;

import io.tidemark.protocol.RestorePoint;
import io.tidemark.storage.Store;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** The epoch that the command {@code backup} has written to a folder. */
public final class ManualRestoreSource implements RestoreSource {
  private final BackupFolder folder;
  private final BackupFolder.Manifest manifest;

  public ManualRestoreSource(BackupFolder folder) {
    this.folder = folder;
    manifest = folder.manifest();
  }

  @Override
  public RestorePoint origin() {
    return manifest.origin().restored();
  }

  @Override
  public long id() {
    return manifest.id();
  }

  @Override
  public List<Integer> share(int share, int shares) {
    return Stream.iterate(
            share, shard -> shard < manifest.origin().shards(), shard -> shard + shares)
        .toList();
  }

  @Override
  public IntFunction<Pages> fetch(List<Integer> shards, Store scratch) {
    return shard -> pages -> folder.readShard(manifest.id(), shard, pages);
  }
}
