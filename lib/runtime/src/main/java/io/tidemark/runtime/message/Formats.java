package io.tidemark.runtime.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tidemark.runtime.codec.Codec;
import io.tidemark.runtime.codec.Members;
import io.tidemark.types.Bulky;
import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Finds the format of a type. Sets and maps keep their order. */
final class Formats {
  /** A set of bits goes as their numbers if fewer than one in so many is set. */
  private static final int SPARSE = 32;

  private static final ClassValue<Format> PLAIN =
      new ClassValue<>() {
        @Override
        protected Format computeValue(Class<?> type) {
          return ofClass(type);
        }
      };

  private Formats() {}

  static Format of(Type type) {
    if (!(type instanceof ParameterizedType generic)) {
      return PLAIN.get((Class<?>) type);
    }
    Class<?> kind = (Class<?>) generic.getRawType();
    Format first = of(generic.getActualTypeArguments()[0]);
    if (Map.class.isAssignableFrom(kind)) {
      return map(
          SortedMap.class.isAssignableFrom(kind), first, of(generic.getActualTypeArguments()[1]));
    } else if (kind == Optional.class) {
      return format(
          (Sink out, Optional<?> value) -> out.nullable(first, value.orElse(null)),
          in -> Optional.ofNullable(in.nullable(first)));
    } else if (SortedSet.class.isAssignableFrom(kind)) {
      return collection(first, _ -> new TreeSet<>());
    }
    return collection(first, kind == Set.class ? LinkedHashSet::newLinkedHashSet : ArrayList::new);
  }

  private static Format ofClass(Class<?> type) {
    if (type.isRecord()) {
      Format plain = new RecordFormat(type);
      return Bulky.class.isAssignableFrom(type) ? new BulkyFormat(plain) : plain;
    } else if (type.isEnum()) {
      List<Enum<?>> constants = Members.constants(type);
      return format(
          (Sink out, Enum<?> value) -> out.number(constants.indexOf(value)),
          in -> constants.get((int) in.number()));
    } else if (type.isInterface() && type.isSealed()) {
      return variants(Members.variants(type));
    }
    return switch (type.getSimpleName()) {
      case "long", "Long" -> format(Sink::number, Source::number);
      case "int", "Integer" -> format(Sink::integer, Source::integer);
      case "boolean", "Boolean" -> format(Sink::flag, Source::flag);
      case "double", "Double" -> format(Sink::fraction, Source::fraction);
      case "String" ->
          format((Sink out, String value) -> out.bytes(value.getBytes(UTF_8)), Source::string);
      case "Duration" ->
          format(
              (Sink out, Duration value) -> out.number(value.toNanos()),
              in -> Duration.ofNanos(in.number()));
      case "BitSet" -> format(Formats::writeBits, Formats::readBits);
      case "byte[]" -> format(Sink::bytes, Source::bytes);
      case "int[]" -> format(Formats::writeInts, Formats::readInts);
      case "long[]" -> format(Formats::writeLongs, Formats::readLongs);
      default ->
          type.isArray()
              ? array(type.getComponentType())
              : format(
                  (out, value) -> out.bytes(Codec.encode(value)),
                  in -> Codec.decode(in.bytes(), type));
    };
  }

  private static Format variants(List<Class<?>> types) {
    List<Format> formats = types.stream().map(Formats::of).toList();
    return format(
        (out, value) -> {
          int tag = types.indexOf(value.getClass());
          out.number(tag);
          formats.get(tag).write(out, value);
        },
        in -> formats.get((int) in.number()).read(in));
  }

  private static Format collection(
      Format element, IntFunction<Collection<@Nullable Object>> maker) {
    return format(
        (Sink out, Collection<?> values) -> {
          out.number(values.size());
          for (Object value : values) {
            out.nullable(element, value);
          }
        },
        in -> {
          int count = in.count();
          Collection<@Nullable Object> values = maker.apply(count);
          for (int i = 0; i < count; i++) {
            values.add(in.nullable(element));
          }
          return values;
        });
  }

  private static Format map(boolean sorted, Format keys, Format values) {
    return format(
        (Sink out, Map<?, ?> map) -> {
          out.number(map.size());
          for (Map.Entry<?, ?> entry : map.entrySet()) {
            out.nullable(keys, entry.getKey());
            out.nullable(values, entry.getValue());
          }
        },
        in -> {
          Map<Object, @Nullable Object> map = sorted ? new TreeMap<>() : new LinkedHashMap<>();
          for (int left = in.count(); left > 0; left--) {
            map.put(requireNonNull(in.nullable(keys)), in.nullable(values));
          }
          return map;
        });
  }

  private static Format array(Class<?> type) {
    Format element = of(type);
    return format(
        (out, array) -> {
          out.number(Array.getLength(array));
          for (int i = 0; i < Array.getLength(array); i++) {
            out.nullable(element, Array.get(array, i));
          }
        },
        in -> {
          Object array = Array.newInstance(type, in.count());
          for (int i = 0; i < Array.getLength(array); i++) {
            Array.set(array, i, in.nullable(element));
          }
          return array;
        });
  }

  private static void writeInts(Sink out, int[] values) {
    out.number(values.length);
    for (int value : values) {
      out.number(value);
    }
  }

  private static int[] readInts(Source in) {
    int[] values = new int[in.count()];
    Arrays.setAll(values, _ -> (int) in.number());
    return values;
  }

  private static void writeLongs(Sink out, long[] values) {
    out.number(values.length);
    for (long value : values) {
      out.number(value);
    }
  }

  private static long[] readLongs(Source in) {
    long[] values = new long[in.count()];
    Arrays.setAll(values, _ -> in.number());
    return values;
  }

  private static void writeBits(Sink out, BitSet bits) {
    boolean sparse = bits.cardinality() < bits.length() / SPARSE;
    out.number(sparse ? 1 : 0);
    if (sparse) {
      writeInts(out, bits.stream().toArray());
    } else {
      out.bytes(bits.toByteArray());
    }
  }

  private static BitSet readBits(Source in) {
    if (in.number() == 0) {
      return BitSet.valueOf(in.bytes());
    }
    BitSet bits = new BitSet();
    Arrays.stream(readInts(in)).forEach(bits::set);
    return bits;
  }

  private static <T> Format format(BiConsumer<Sink, T> writer, Function<Source, Object> reader) {
    return new Pair<>(writer, reader);
  }

  /** The compiler sees through a record's fields, and so calls the two functions directly. */
  private record Pair<T>(BiConsumer<Sink, T> writer, Function<Source, Object> reader)
      implements Format {
    @Override
    @SuppressWarnings("unchecked") // Each format is given only values of its own type.
    public void write(Sink out, Object value) {
      writer.accept(out, (T) value);
    }

    @Override
    public Object read(Source in) {
      return reader.apply(in);
    }
  }
}
