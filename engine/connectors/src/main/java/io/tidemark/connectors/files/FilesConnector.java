package io.tidemark.connectors.files;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.SourceType;
import io.tidemark.plan.source.WantedColumns;

/** Opens a source of files. */
public record FilesConnector(FilesSource source) implements SourceType {
  @Override
  public SourceMonitor monitor(Surroundings surroundings) {
    return new FilesMonitor(source, surroundings);
  }

  @Override
  public SourceReader reader(Surroundings surroundings, WantedColumns wanted) {
    return new FilesReader(source, surroundings, wanted);
  }
}
