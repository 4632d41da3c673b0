package io.tidemark.connectors.archive;

import io.tidemark.connectors.records.RawRecords;
import io.tidemark.connectors.records.SchemaCopier;
import io.tidemark.connectors.topic.TopicReader;
import org.jspecify.annotations.Nullable;

/** What an archive needs of its source's connector. */
public interface ArchivedTopic {
  /** Opens a reader that decodes nothing. A record that is too large goes to the poll's sink. */
  TopicReader open(RawRecords receiver);

  /** Returns null if the records name no schemas. */
  @Nullable SchemaCopier schemas();
}
