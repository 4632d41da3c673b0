package io.tidemark.plan.source;

import org.jspecify.annotations.Nullable;

/**
 * What a source's decoders have ever done that a later option can make wrong. Sources from before
 * {@code key_version = '5'} may have done more.
 *
 * @param readNumberAsDate whether a timestamp column without a unit has taken one such as 20270104
 */
public record DecodingNotes(boolean readNumberAsDate) {
  public static final DecodingNotes NONE = new DecodingNotes(false);

  /** Returns the notes of both. Null stands for none. */
  static @Nullable DecodingNotes sum(@Nullable DecodingNotes some, @Nullable DecodingNotes more) {
    if (some == null || more == null) {
      return some == null ? more : some;
    }
    return new DecodingNotes(some.readNumberAsDate || more.readNumberAsDate);
  }
}
