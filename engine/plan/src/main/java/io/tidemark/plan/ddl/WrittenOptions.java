package io.tidemark.plan.ddl;

import io.tidemark.plan.catalog.ArchiveOptions;
import io.tidemark.plan.catalog.FormerLengths;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.plan.source.DecodingVersion;
import io.tidemark.plan.source.EventOffset;
import io.tidemark.plan.source.Mirrors;
import io.tidemark.plan.upstream.SlotOptions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Tells a source's definition from its past, both of which lie among its options. A new source that
 * took over the past would reject, cut or follow events that the old one never saw.
 */
public final class WrittenOptions {
  /**
   * The options that the server writes, but for former units and encodings, which the topic still
   * has.
   */
  private static final List<String> SERVERS =
      Stream.of(
              Stream.of(
                  ArchiveOptions.CLAIM,
                  EventOffset.OPTION,
                  FormerLengths.OPTION,
                  Mirrors.OPTION,
                  Watermark.COLUMN,
                  Watermark.DELAY),
              SlotOptions.OWN.stream())
          .flatMap(names -> names)
          .toList();

  private WrittenOptions() {}

  /** Returns the options with which a user would create such a source. */
  public static Map<String, String> of(Relation.Source source) {
    Map<String, String> written = new TreeMap<>(source.options());
    SERVERS.forEach(written::remove);
    // The first versions read keys otherwise. The later ones only lack guards, which a copy gets.
    if (!DecodingVersion.of(written).expectsKeyLengths()
        || (source.primaryKey().isEmpty() && !written.containsKey("key_column"))) {
      written.remove(DecodingVersion.OPTION);
    }
    return written;
  }
}
