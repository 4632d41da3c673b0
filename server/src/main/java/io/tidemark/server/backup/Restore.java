package io.tidemark.server.backup;

import io.tidemark.protocol.Origin;
import io.tidemark.query.BackupPages;
import io.tidemark.storage.Retention;
import io.tidemark.storage.Shard;
import io.tidemark.storage.Store;
import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.List;

/**
 * Loads a backup into the empty folders of a new cluster. Each shard goes to one worker, and the
 * cluster makes the other copies before it commits anything.
 */
public final class Restore {
  private static final int PAGES_PER_SYNC = 32;

  private final BackupFolder folder;
  private final BackupFolder.Manifest manifest;
  private final Origin origin;

  public Restore(BackupFolder folder) {
    this.folder = folder;
    manifest = folder.manifest();
    // Each page is loaded as an epoch of its own, so that the store can evict it. Those come first.
    origin =
        manifest
            .origin()
            .restoredAs(Math.max(manifest.origin().epoch().epoch(), manifest.pages() + 1));
  }

  public Origin origin() {
    return origin;
  }

  /** Loads one of several workers' equal shares of the shards. They count from 0. */
  public void load(Store store, int share, int shares) {
    List<Shard> loaded = new ArrayList<>();
    long[] pages = {0};
    for (int number = share; number < origin.shards(); number += shares) {
      Shard shard = store.create(number);
      loaded.add(shard);
      folder.readShard(
          manifest.id(),
          number,
          page -> {
            BackupPages.load(page, shard.writer());
            Stamp stamp = new Stamp(Stamp.ORIGIN.generation(), ++pages[0]);
            shard.seal(stamp);
            store.retain(new Retention(stamp, stamp.epoch(), new long[0], _ -> false));
            if (pages[0] % PAGES_PER_SYNC == 0) {
              store.sync().join();
            }
          });
    }
    loaded.forEach(shard -> shard.seal(origin.epoch().stamp()));
    store.sync().join();
  }
}
