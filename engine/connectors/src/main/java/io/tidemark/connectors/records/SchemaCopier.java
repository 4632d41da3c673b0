package io.tidemark.connectors.records;

import io.tidemark.connectors.registry.Framed;
import io.tidemark.connectors.registry.NamedSchemas;

/** Copies the schemas that a source's decoders would look up for some records. */
public record SchemaCopier(NamedSchemas schemas, boolean framedKeys) {
  public void note(RawRecord record) {
    schemas.note(RewritingDecoder.valueOf(record));
    if (framedKeys && record.keyLength >= 0) {
      schemas.note(
          Framed.of(
              record.bytes,
              record.keyStart,
              record.keyLength,
              record.header(RewritingDecoder.KEY_HEADER),
              true));
    }
  }

  /** See {@link NamedSchemas#copyNoted}. */
  public void copyNoted() {
    schemas.copyNoted();
  }
}
