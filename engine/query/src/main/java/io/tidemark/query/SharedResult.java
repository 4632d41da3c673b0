package io.tidemark.query;

import io.tidemark.types.Batch;
import java.util.Map;

/**
 * A query's whole result, which all who ask the same question get. Safe from any thread.
 *
 * @param rows nobody changes them, and there may be none
 * @param encodings the rows as they have been sent to clients, each under what tells it apart
 * @param chargedBytes what the cache has counted for it, which no encoding that it keeps may pass
 */
public record SharedResult(Batch rows, Map<Object, byte[]> encodings, long chargedBytes) {
  /** The cache has room for this many encodings of each result. */
  public static final int MAX_ENCODINGS = 2;
}
