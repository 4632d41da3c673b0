package io.tidemark.runtime.message;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns messages into bytes and back. A record is its components in order, without names, so only
 * builds with one protocol version understand each other, and nothing may be stored this way.
 * Members with {@link io.tidemark.types.Since} leave that version as it is.
 */
public final class MessageCodec {
  private static final ThreadLocal<Sink> SINKS = ThreadLocal.withInitial(Sink::new);

  /** A sender does not know the receiver's type, so both use the widest sealed interface. */
  private static final ClassValue<Format> FORMATS =
      new ClassValue<>() {
        @Override
        protected Format computeValue(Class<?> type) {
          for (Class<?> wider : type.getInterfaces()) {
            if (wider.isSealed() && wider.getClassLoader() != null) {
              return get(wider);
            }
          }
          return Formats.of(type);
        }
      };

  private MessageCodec() {}

  public static byte[] encode(Object message) {
    return encode(message, null);
  }

  /** Adds the message's large byte arrays to the attachments as they are, and returns the rest. */
  public static byte[] encode(Object message, @Nullable List<byte[]> attachments) {
    Sink out = SINKS.get();
    out.begin(attachments);
    FORMATS.get(message.getClass()).write(out, message);
    return out.end();
  }

  /**
   * Reads a message. Its attachments are not copied.
   *
   * @throws IllegalArgumentException if the bytes are not a value of the type
   */
  public static <T> T decode(byte[] bytes, List<byte[]> attachments, Class<T> type) {
    try {
      Source in = new Source(bytes, attachments, false);
      T message = type.cast(FORMATS.get(type).read(in));
      in.requireEnd();
      return message;
    } catch (RuntimeException e) {
      throw new IllegalArgumentException("not a " + type.getSimpleName() + ": " + e, e);
    }
  }
}
