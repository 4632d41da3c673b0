package io.tidemark.connectors.archive;

import com.google.common.base.Strings;
import io.tidemark.plan.source.Mirrors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The files of one partition of one topic. Each is named by the offset at which the one before
 * ends, and the first by 0. A name can be created only once, so however many write, each record
 * stands in one file, and no file needs a list. Calls block.
 *
 * @param endOffset from where the source has read a mirror, whose records may be others
 */
record FileChain(ArchiveStore store, String folder, long endOffset) {
  private static final int PAGE = 1000;
  private static final String FILE = ".parquet";

  /** Ends the name of a note with the {@link ChainEnd} of the last file that has expired. */
  private static final String NOTE = ".json";

  /** Returns a partition's chains, one for each topic that the source has read, oldest first. */
  static List<FileChain> allOf(ArchiveStore store, String identity, int partition) {
    List<FileChain> chains = new ArrayList<>();
    String topic = "topic-" + identity;
    for (Mirrors.Mirror mirror : Mirrors.of(store.options().options()).followed()) {
      chains.add(new FileChain(store, topic + "/" + partition, mirror.offsetIn(partition)));
      topic = "mirror-%d-%s".formatted(chains.size(), mirror.topicId());
    }
    chains.add(new FileChain(store, topic + "/" + partition, Long.MAX_VALUE));
    return chains;
  }

  /** Returns the chains before the last, with all that the last of those has beyond its end. */
  static List<FileChain> lendersTo(List<FileChain> chains) {
    List<FileChain> earlier = new ArrayList<>(chains.subList(0, chains.size() - 1));
    FileChain last = earlier.removeLast();
    earlier.add(new FileChain(last.store, last.folder, Long.MAX_VALUE));
    return earlier;
  }

  String nameOf(long offset) {
    return folder + "/" + digitsOf(offset) + FILE;
  }

  @Nullable ArchiveFile find(long offset) {
    return ArchiveFile.find(store, nameOf(offset));
  }

  /** Returns the file with the latest name up to an offset, or null. It need not reach that far. */
  @Nullable ArchiveFile lastUpTo(long offset) {
    long name = lastNameUpTo(offset);
    return name < 0 ? null : find(name);
  }

  /** Listings only go forwards, and a year has a million files, so this halves the offsets. */
  private long lastNameUpTo(long offset) {
    long best = -1;
    long bound = Math.min(offset, Long.MAX_VALUE - 1);
    for (long after = -1; ; after = best + Math.min((bound - best) / 2, Math.max(PAGE, best))) {
      List<String> page =
          store.objects().list(folder, after < 0 ? "" : digitsOf(after) + FILE, PAGE);
      long[] names = offsetsIn(page, FILE);
      long last = LongStream.of(names).filter(name -> name <= offset).max().orElse(-1);
      if (last < 0 && after == best) {
        return best;
      } else if (last < 0) {
        bound = after;
      } else if (page.size() < PAGE || names[names.length - 1] > offset) {
        return last;
      } else {
        best = last;
      }
    }
  }

  /** Returns the end of the last file that has expired, or null if none has. */
  @Nullable ChainEnd expired() {
    while (true) {
      long[] notes = notes();
      ChainEnd end =
          notes.length == 0
              ? null
              : store.findNote(noteOf(notes[notes.length - 1]), ChainEnd.class);
      // Its writer may have replaced it since the listing.
      if (end != null || Arrays.equals(notes, notes())) {
        return end;
      }
    }
  }

  /**
   * Deletes the files up to an end. The note comes first, so that none of them counts as missing.
   */
  void expire(ChainEnd last) {
    var _ = store.createNote(noteOf(last.next()), last);
    long[] gone;
    do {
      gone =
          LongStream.of(offsetsIn(store.objects().list(folder, "", PAGE), FILE))
              .filter(name -> name < last.next())
              .toArray();
      LongStream.of(gone).mapToObj(this::nameOf).forEach(store.objects()::delete);
    } while (gone.length == PAGE);
    LongStream.of(notes())
        .filter(note -> note < last.next())
        .mapToObj(this::noteOf)
        .forEach(store.objects()::delete);
  }

  private long[] notes() {
    return offsetsIn(store.objects().list(folder + "/_expired", "", PAGE), NOTE);
  }

  private String noteOf(long offset) {
    return folder + "/_expired/" + digitsOf(offset) + NOTE;
  }

  private static String digitsOf(long offset) {
    return Strings.padStart(Long.toString(offset), 20, '0');
  }

  /** Objects with other names are nothing to the archive. */
  private static long[] offsetsIn(List<String> names, String ending) {
    Pattern form = Pattern.compile("00\\d{18}" + Pattern.quote(ending));
    return names.stream()
        .filter(form.asMatchPredicate())
        .mapToLong(name -> Long.parseLong(name, 0, 20, 10))
        .toArray();
  }
}
