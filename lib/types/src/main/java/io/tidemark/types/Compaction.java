package io.tidemark.types;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * Compresses CBOR if it is large, as that of long expressions is. The coordinators hold and copy
 * their log in memory. No CBOR begins as gzip does, so a reader can tell the two apart.
 */
public final class Compaction {
  private static final int MAX_PLAIN_BYTES = 256 << 10;

  private Compaction() {}

  /** Returns what a writer writes, and never holds much of it uncompressed. */
  public static byte[] written(Consumer<OutputStream> writer) {
    Buffer buffer = new Buffer();
    try (buffer) {
      writer.accept(buffer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return buffer.bytes.toByteArray();
  }

  /** Takes bytes in either form. */
  public static byte[] of(byte[] bytes) {
    if (bytes.length <= MAX_PLAIN_BYTES || isCompressed(bytes)) {
      return bytes;
    }
    return written(out -> {
      try {
        out.write(bytes);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  public static boolean isCompressed(byte[] bytes) {
    return bytes.length > 0 && bytes[0] == (byte) GZIPInputStream.GZIP_MAGIC;
  }

  /** Returns the length without compression, which gzip has in its last four bytes. */
  public static long plainLength(byte[] bytes) {
    return isCompressed(bytes)
        ? Integer.toUnsignedLong(
            ByteBuffer.wrap(bytes)
                .order(ByteOrder.LITTLE_ENDIAN)
                .getInt(bytes.length - Integer.BYTES))
        : bytes.length;
  }

  public static InputStream expanding(byte[] compressed) throws IOException {
    return new GZIPInputStream(new ByteArrayInputStream(compressed));
  }

  private static final class Buffer extends OutputStream {
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private OutputStream out = bytes;

    @Override
    public void write(int one) throws IOException {
      write(new byte[] {(byte) one});
    }

    @Override
    public void write(byte[] more, int start, int length) throws IOException {
      if (!(out instanceof GZIPOutputStream) && length > MAX_PLAIN_BYTES - bytes.size()) {
        byte[] soFar = bytes.toByteArray();
        bytes.reset();
        out = new GZIPOutputStream(bytes);
        out.write(soFar);
      }
      out.write(more, start, length);
    }

    @Override
    public void close() throws IOException {
      out.close();
    }
  }
}
