package io.tidemark.storage.format;

/** Sound data in a format that this program cannot read. Unlike damage, it is never discarded. */
public final class UnknownFormat extends RuntimeException {
  UnknownFormat(Frame frame, int found, int known) {
    super(
        "a %s frame has format version %d, but this program reads %d"
            .formatted(frame, found, known));
  }
}
