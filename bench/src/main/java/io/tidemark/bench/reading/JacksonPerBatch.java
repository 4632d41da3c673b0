package io.tidemark.bench.reading;

import io.tidemark.bench.reading.DecodingCosts.Sample;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.io.SerializedString;
import tools.jackson.core.json.JsonFactory;

/**
 * The best case for one Jackson parser over many events: it is told the order of the fields, and
 * does not check where each event ends.
 */
final class JacksonPerBatch {
  private static final JsonFactory JSON = new JsonFactory();

  private JacksonPerBatch() {}

  static long decode(List<Sample> samples, int passes) {
    long events = 0;
    for (Sample sample : samples) {
      for (int pass = 0; pass < passes; pass++) {
        events += decode(sample);
      }
    }
    return events;
  }

  private static long decode(Sample sample) {
    List<Column> columns = Definitions.columns(sample.stream());
    BitSet wanted = Definitions.wanted(sample.stream());
    SqlType[] types = columns.stream().map(Column::type).toArray(SqlType[]::new);
    SerializedString[] names =
        columns.stream().map(c -> new SerializedString(c.name())).toArray(SerializedString[]::new);
    Vector[] vectors = Batch.vectorsOf(List.of(types));
    byte[] text = new byte[64];
    long events = 0;
    try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), sample.bytes())) {
      while (parser.nextToken() == JsonToken.START_OBJECT) {
        for (int i = 0; i < names.length && parser.nextName(names[i]); i++) {
          if (parser.nextToken() == JsonToken.VALUE_NUMBER_INT) {
            ((LongVector) vectors[i]).add(parser.getLongValue());
          } else if (wanted.get(i)) {
            char[] chars = parser.getStringCharacters();
            int length = parser.getStringLength();
            for (int at = 0, from = parser.getStringOffset(); at < length; at++) {
              text[at] = (byte) chars[from + at];
            }
            TextFormat.parse(types[i], text, 0, length, vectors[i]);
          }
        }
        parser.nextToken();
        if (++events % 4000 == 0) {
          Stream.of(vectors).forEach(Vector::clear);
        }
      }
    }
    return events;
  }
}
