package io.tidemark.runtime.message;

import com.google.common.collect.MapMaker;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tidemark.types.Bulky;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link Bulky} record as a message of its own within another. It remembers bytes and
 * records only for as long as something else holds them.
 */
final class BulkyFormat implements Format {
  private final Format plain;

  /** The keys are compared by identity. */
  private final Map<Object, List<Supplier<byte @Nullable []>>> written =
      new MapMaker().weakKeys().makeMap();

  private final Map<HashCode, Object> read = new MapMaker().weakValues().makeMap();

  BulkyFormat(Format plain) {
    this.plain = plain;
  }

  @Override
  public void write(Sink out, Object record) {
    List<byte[]> parts = partsOf(record);
    out.number(parts.size());
    parts.forEach(out::bytes);
  }

  /** Returns the attachments, and then the rest. */
  private List<byte[]> partsOf(Object record) {
    synchronized (written) {
      List<Supplier<byte @Nullable []>> known = written.getOrDefault(record, List.of());
      List<byte[]> parts = new ArrayList<>();
      known.forEach(part -> Stream.ofNullable(part.get()).forEach(parts::add));
      if (parts.isEmpty() || parts.size() < known.size()) {
        parts.clear();
        Sink apart = new Sink();
        apart.begin(parts);
        plain.write(apart, record);
        parts.add(apart.end());
        parts.replaceAll(SharedParts::share);
        written.put(record, parts.stream().map(BulkyFormat::remembered).toList());
      }
      return parts;
    }
  }

  /** A message copies a small part, and so would not keep it alive. */
  private static Supplier<byte @Nullable []> remembered(byte[] part) {
    return part.length < Sink.ATTACHED_BYTES ? () -> part : new WeakReference<>(part)::get;
  }

  @Override
  public Object read(Source in) {
    List<byte[]> parts = new ArrayList<>();
    Hasher digest = Hashing.sha256().newHasher();
    for (int left = in.count(); left > 0; left--) {
      byte[] part = in.bytes();
      parts.add(part);
      digest.putInt(part.length).putBytes(part);
    }
    synchronized (read) {
      return read.computeIfAbsent(
          digest.hash(),
          _ -> {
            Source apart = new Source(parts.getLast(), parts, true);
            Object record = plain.read(apart);
            apart.requireEnd();
            return record;
          });
    }
  }
}
