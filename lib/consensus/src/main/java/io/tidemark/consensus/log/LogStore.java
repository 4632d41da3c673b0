package io.tidemark.consensus.log;

import io.tidemark.runtime.Loop;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's term and log. They change at once in memory, on the voter's loop, and reach the disk
 * from another loop, many changes to one sync. While the disk fails, nothing becomes durable, so
 * the voter promises nothing; the store keeps trying to write a new file.
 */
public final class LogStore {
  private static final Logger LOG = LoggerFactory.getLogger(LogStore.class);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

  private record Waiter(long changes, Runnable action) {}

  private final LogFile file;
  private final Loop loop;
  private final Loop diskLoop;
  private final MemoryLog log;
  private final Era era;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private Consumer<Position> onSync = _ -> {};
  private Runnable onEnding = () -> {};
  private boolean closed;
  private int term;
  private long changes;
  private long durableChanges;
  private long firstUnwrittenIndex;
  private boolean needsRewrite = true;
  private boolean writing;
  private @Nullable String failure;

  /** Starts to replace the file with this term and history. */
  public LogStore(LogFile file, Loop loop, Loop diskLoop, Era era, int term, LogContents history) {
    this.file = file;
    this.loop = loop;
    this.diskLoop = diskLoop;
    this.era = era;
    this.term = term;
    log = new MemoryLog(history);
    changed();
  }

  public int term() {
    return term;
  }

  public MemoryLog log() {
    return log;
  }

  public void setTerm(int newTerm) {
    if (newTerm != term) {
      term = newTerm;
      changed();
    }
  }

  /** Drops the entries from the index on, and adds these. */
  public void replaceFrom(long index, List<Entry> entries) {
    log.replaceFrom(index, entries);
    firstUnwrittenIndex = Math.min(firstUnwrittenIndex, index);
    if (log.isEnding()) {
      onEnding.run();
    }
    changed();
  }

  public void setSnapshot(LogSnapshot snapshot) {
    log.setSnapshot(snapshot);
    needsRewrite = true;
    changed();
  }

  public boolean isDurable() {
    return durableChanges == changes;
  }

  /** Runs the action on the voter's loop once all changes so far are durable, which may be now. */
  public void whenDurable(Runnable action) {
    if (isDurable()) {
      action.run();
    } else {
      waiters.add(new Waiter(changes, action));
    }
  }

  /** Tells the listener, after each sync, where the log ended when that write began. */
  public void onSync(Consumer<Position> listener) {
    onSync = listener;
  }

  /** Tells the listener of an entry that ends the era, before that entry can be durable. */
  public void onEnding(Runnable listener) {
    onEnding = listener;
  }

  /** Starts no more writes and runs no more actions, so that another store can have the file. */
  public void close() {
    closed = true;
  }

  /** Returns why the last write failed, if it did. */
  public Optional<String> failure() {
    return Optional.ofNullable(failure);
  }

  private void changed() {
    changes++;
    if (!writing) {
      writing = true;
      // Lets the task that made this change finish, so that its others share the sync.
      loop.execute(this::write);
    }
  }

  private void write() {
    if (closed) {
      return;
    }
    Runnable write = nextWrite();
    long covered = changes;
    Position end = log.end();
    needsRewrite = false;
    firstUnwrittenIndex = end.index() + 1;
    diskLoop.execute(() -> {
      try {
        write.run();
        loop.execute(() -> written(covered, end));
      } catch (UncheckedIOException e) {
        loop.execute(() -> failed(e));
      }
    });
  }

  private Runnable nextWrite() {
    int currentTerm = term;
    if (needsRewrite) {
      LogContents history = log.history();
      return () -> file.rewrite(era, currentTerm, history);
    }
    var update =
        new LogFile.Update(term, firstUnwrittenIndex, log.entriesFrom(firstUnwrittenIndex));
    return () -> file.append(update);
  }

  private void written(long covered, Position end) {
    if (closed) {
      return;
    }
    if (failure != null) {
      LOG.info("The coordinators' log can be written again");
      failure = null;
    }
    durableChanges = covered;
    writing = !isDurable();
    if (writing) {
      write();
    }
    onSync.accept(end);
    while (!closed && !waiters.isEmpty() && waiters.element().changes <= covered) {
      waiters.remove().action.run();
    }
  }

  /**
   * After a failed sync the kernel may have dropped the bytes, so only a new file can be trusted.
   */
  private void failed(UncheckedIOException cause) {
    if (failure == null) {
      LOG.error(
          "This coordinator neither votes nor acknowledges until its disk works again", cause);
    }
    failure = String.valueOf(cause.getMessage());
    needsRewrite = true;
    loop.schedule(RETRY_PAUSE, this::write);
  }
}
