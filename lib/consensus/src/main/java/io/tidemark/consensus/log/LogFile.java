package io.tidemark.consensus.log;

import io.tidemark.runtime.Disk;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.runtime.codec.Stored;
import io.tidemark.types.NodeId;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's one file: an image of its state, and then updates. Calls block. Whom it voted for is
 * not kept, because a restarted voter never votes in a term that it finds under way.
 */
public final class LogFile {
  /** What could be read. A damaged file still gives the log up to the damage. */
  public record Contents(DiskCondition condition, Era era, int term, LogContents history) {}

  @Stored("consensus-log-image")
  record Image(Era era, int term, LogContents history) {}

  /** Sets the term, and replaces the entries from an index on. */
  @Stored("consensus-log-update")
  record Update(int term, long fromIndex, List<Entry> entries) {}

  private static final Logger LOG = LoggerFactory.getLogger(LogFile.class);
  private static final String FOLDER = "consensus";
  private static final String NAME = "log";
  private static final String WHAT = "the coordinators' log";

  private final Disk folder;
  private final Era first;
  private Disk.@Nullable File appender;

  /** Takes the voters that the cluster was created with, for a disk that names none. */
  public LogFile(Disk dataFolder, List<NodeId> voters) {
    folder = dataFolder.folder(FOLDER);
    first = Era.first(voters);
  }

  public boolean exists() {
    return folder.list().contains(NAME);
  }

  /** Throws an {@link IllegalStateException} if the file is of another format. */
  public Contents read() {
    if (!exists()) {
      return new Contents(DiskCondition.EMPTY, first, 0, LogContents.EMPTY);
    }
    Blocks.Scan scan = Blocks.scan(readableBytes());
    if (scan.bodies().isEmpty()) {
      return new Contents(DiskCondition.DAMAGED, first, 0, LogContents.EMPTY);
    }
    Image image = Codec.decodeStored(scan.bodies().getFirst(), Image.class, WHAT);

    int term = image.term();
    var log = new MemoryLog(image.history());
    for (byte[] body : scan.bodies().subList(1, scan.bodies().size())) {
      Update update = Codec.decodeStored(body, Update.class, WHAT);
      term = update.term();
      log.replaceFrom(update.fromIndex(), update.entries());
    }
    return new Contents(
        scan.damaged() ? DiskCondition.DAMAGED : DiskCondition.INTACT,
        image.era(),
        term,
        log.history());
  }

  /** Replaces the file, atomically and durably. */
  public void rewrite(Era era, int term, LogContents history) {
    Disk.File old = appender;
    appender = null;
    if (old != null) {
      old.close();
    }
    folder.replace(NAME, Blocks.frame(Codec.encode(new Image(era, term, history))));
  }

  /** Appends durably. After a start or a failure, the file must be rewritten first. */
  void append(Update update) {
    if (appender == null) {
      appender = folder.open(NAME);
    }
    appender.append(ByteBuffer.wrap(Blocks.frame(Codec.encode(update))));
    appender.sync();
  }

  private byte[] readableBytes() {
    try {
      return folder.readAll(NAME);
    } catch (UncheckedIOException e) {
      LOG.error("The coordinators' log cannot be read, and counts as damaged", e);
      return new byte[0];
    }
  }
}
