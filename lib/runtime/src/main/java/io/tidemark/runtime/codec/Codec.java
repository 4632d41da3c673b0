package io.tidemark.runtime.codec;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.io.CountingOutputStream;
import io.tidemark.types.Compaction;
import io.tidemark.types.Shareable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.dataformat.cbor.CBORFactory;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Turns records into CBOR and back. Only a record's components are written. A sealed interface
 * needs {@code @JsonTypeInfo(use = SIMPLE_NAME)}. Sets and maps keep their order. A component that
 * the bytes lack gets its {@linkplain AbsentFields default}.
 */
public final class Codec {
  /** The stack of a thread that handles deep plans. Only the pages in use take memory. */
  public static final long STACK_BYTES = 64L << 20;

  private static final int MAX_DEPTH = 100_000;

  private static final CBORMapper MAPPER =
      CBORMapper.builder(factory())
          .annotationIntrospector(new OmitUnsetAdditions())
          .addModule(new CodecModule())
          .accessorNaming(new ComponentsOnly())
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record Versioned(
      @JsonProperty("format") @JsonAlias("formatVersion") @Nullable Integer format) {}

  private Codec() {}

  public static byte[] encode(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  /** Returns the length of what {@link #encode} would, without the memory for that. */
  public static long encodedLength(Object value) {
    CountingOutputStream out = new CountingOutputStream(OutputStream.nullOutputStream());
    MAPPER.writeValue(out, value);
    return out.getCount();
  }

  /**
   * Encodes a value that can hold views, and {@linkplain Compaction compresses} it if it is large.
   */
  public static byte[] encodeCompactly(Object value) {
    return Compaction.written(out -> MAPPER.writeValue(out, value));
  }

  /**
   * Reads what {@link #encode} or {@link #encodeCompactly} wrote.
   *
   * @throws IllegalArgumentException if the bytes are not a value of the type
   */
  public static <T> T decode(byte[] bytes, Class<T> type) {
    try {
      ObjectReader reader =
          MAPPER.readerFor(type).withAttribute(Shareable.Pool.class, new Shareable.Pool());
      T value =
          Compaction.isCompressed(bytes)
              ? reader.readValue(Compaction.expanding(bytes))
              : reader.readValue(bytes);
      if (value == null) {
        throw new IllegalArgumentException("null is not a " + type.getSimpleName());
      }
      return value;
    } catch (JacksonException | IOException e) {
      throw new IllegalArgumentException(
          "not a " + type.getSimpleName() + ": " + e.getMessage(), e);
    }
  }

  /**
   * Reads a stored value. Its field {@code format} or {@code formatVersion}, if it has one, is
   * checked before the rest is interpreted.
   *
   * @param what names the file for the operator
   * @throws IllegalStateException if this release cannot read it
   */
  public static <T> T decodeStored(byte[] bytes, Class<T> type, int format, String what) {
    Versioned found = stored(what, () -> decode(bytes, Versioned.class));
    if (found.format != null && found.format != format) {
      throw new IllegalStateException(
          "%s has format %d, and this version reads only format %d"
              .formatted(what, found.format, format));
    }
    return decodeStored(bytes, type, what);
  }

  /** Reads a stored value whose format is versioned by the file around it. */
  public static <T> T decodeStored(byte[] bytes, Class<T> type, String what) {
    return stored(what, () -> decode(bytes, type));
  }

  private static <T> T stored(String what, Supplier<T> reading) {
    try {
      return reading.get();
    } catch (IllegalArgumentException e) {
      throw new IllegalStateException(
          "%s has an unknown format; a later version may have written it (%s)"
              .formatted(what, String.valueOf(e.getMessage()).lines().findFirst().orElse("")),
          e);
    }
  }

  private static CBORFactory factory() {
    return CBORFactory.builder()
        .recyclerPool(JsonRecyclerPools.threadLocalPool())
        .streamReadConstraints(
            StreamReadConstraints.builder()
                .maxNestingDepth(MAX_DEPTH)
                .maxStringLength(Integer.MAX_VALUE)
                .maxNameLength(Integer.MAX_VALUE)
                .maxNumberLength(Integer.MAX_VALUE)
                .build())
        .streamWriteConstraints(StreamWriteConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
        .build();
  }
}
