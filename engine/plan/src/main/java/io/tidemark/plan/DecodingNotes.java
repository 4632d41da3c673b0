package io.tidemark.plan;

import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a source's decoders have ever done that a later option or schema can make wrong. Sources
 * from before {@code key_version = '5'} may have done more.
 *
 * @param readNumberAsDate whether a timestamp column without a unit has taken one such as 20270104
 * @param unfilled the columns for which an event had no field, although a rename could give it one.
 *     Each has the least number of former names that its field was known to have then.
 */
public record DecodingNotes(boolean readNumberAsDate, SortedMap<String, Integer> unfilled) {
  public static final DecodingNotes NONE = new DecodingNotes(false, new TreeMap<>());

  /** Returns the notes of both. Null stands for none. */
  static @Nullable DecodingNotes sum(@Nullable DecodingNotes some, @Nullable DecodingNotes more) {
    if (some == null || more == null) {
      return some == null ? more : some;
    }
    SortedMap<String, Integer> unfilled = new TreeMap<>(some.unfilled);
    more.unfilled.forEach((column, names) -> unfilled.merge(column, names, Math::min));
    return new DecodingNotes(some.readNumberAsDate || more.readNumberAsDate, unfilled);
  }
}
