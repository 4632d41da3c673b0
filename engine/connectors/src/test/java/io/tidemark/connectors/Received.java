package io.tidemark.connectors;

import io.tidemark.types.Batch;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.TextFormat;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** A sink that keeps what it is given as text. */
public final class Received implements SourceReader.Sink {
  public final List<String> rows = new ArrayList<>();
  public final List<String> rejections = new ArrayList<>();
  private final List<SqlType> types;

  public Received(List<SqlType> types) {
    this.types = types;
  }

  @Override
  public void events(Batch events) {
    for (int row = 0; row < events.size(); row++) {
      rows.add(TextFormat.formatRow(types, events.columns(), row));
    }
  }

  @Override
  public void rejected(int partition, long offset, String reason, byte[] payload) {
    rejections.add(partition + "@" + offset + " " + new String(payload, StandardCharsets.UTF_8));
  }
}
