package io.tidemark.runtime;

import io.tidemark.runtime.message.MessageCodec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** A value that is encoded once, and compressed if it is large, however many nodes pass it on. */
public record Packed(byte[] bytes, boolean compressed) {
  /** Setting up a compressor takes longer than sending this much. */
  private static final int PLAIN_BYTES = 4 << 10;

  public static Packed of(Object value) {
    byte[] encoded = MessageCodec.encode(value);
    if (encoded.length <= PLAIN_BYTES) {
      return new Packed(encoded, false);
    }
    var bytes = new ByteArrayOutputStream();
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        var out = new DeflaterOutputStream(bytes, deflater)) {
      out.write(encoded);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Packed(bytes.toByteArray(), true);
  }

  public <T> T unpack(Class<T> type) {
    if (!compressed) {
      return MessageCodec.decode(bytes, List.of(), type);
    }
    try (var in = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
      return MessageCodec.decode(in.readAllBytes(), List.of(), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
