package io.tidemark.connectors.records;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes the decoders of one reader. They share the schemas that it has fetched. */
public interface Decoders extends Supplier<RecordDecoder> {
  /** Returns a new probe, or null if the source's options leave no string two readings. */
  default @Nullable ValueProbe probe() {
    return null;
  }

  /**
   * Returns a decoder that would stop at just the further events which the source's options tell it
   * to pass, or null if it has no such option.
   */
  default @Nullable RecordDecoder withoutWaivers() {
    return null;
  }
}
