package io.tidemark.server.backup;

import io.tidemark.protocol.RestorePoint;
import io.tidemark.storage.Store;
import java.util.List;
import java.util.function.IntFunction;

/** A backup's epoch, with its sources paused. */
public record PausedRestoreSource(RestoreSource backup) implements RestoreSource {
  @Override
  public RestorePoint origin() {
    return backup.origin().paused();
  }

  @Override
  public long timeMillis() {
    return backup.timeMillis();
  }

  /** It differs from the backup's, so that nodes which disagree on the pause refuse each other. */
  @Override
  public long id() {
    return backup.id() ^ 2;
  }

  @Override
  public List<Integer> share(int share, int shares) {
    return backup.share(share, shares);
  }

  @Override
  public IntFunction<Pages> fetch(List<Integer> shards, Store scratch) {
    return backup.fetch(shards, scratch);
  }

  @Override
  public void close() {
    backup.close();
  }
}
