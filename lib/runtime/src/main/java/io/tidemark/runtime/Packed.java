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

/** A value that is encoded and compressed once, however many nodes pass it on. */
public record Packed(byte[] bytes) {
  public static Packed of(Object value) {
    var bytes = new ByteArrayOutputStream();
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        var out = new DeflaterOutputStream(bytes, deflater)) {
      out.write(MessageCodec.encode(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Packed(bytes.toByteArray());
  }

  public <T> T unpack(Class<T> type) {
    try (var in = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
      return MessageCodec.decode(in.readAllBytes(), List.of(), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
