package io.tidemark.systemtests.format;

import io.tidemark.runtime.codec.Schema;
import io.tidemark.types.ClusterVersion;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Makes values that together hold every record that some types can contain. */
final class Samples {
  private final Set<Class<?>> made = new HashSet<>();
  private final Set<Class<?>> open = new HashSet<>();
  private int serial;

  /** Returns values of the type, until no record in it is left that has not been made. */
  List<Object> of(Class<?> type) {
    List<Object> values = new ArrayList<>();
    do {
      values.add(make(type, true));
    } while (leadsToNew(type, new HashSet<>()));
    return values;
  }

  /** Collections and nullable fields are filled if asked for, or if they lead to something new. */
  private Object make(Type type, boolean fill) {
    serial++;
    if (type instanceof ParameterizedType generic) {
      return collection(generic, fill || leadsToNew(type, new HashSet<>(open)));
    }
    Class<?> plain = (Class<?>) type;
    if (plain.isArray()) {
      Object array = Array.newInstance(plain.getComponentType(), 1);
      Array.set(array, 0, make(plain.getComponentType(), false));
      return array;
    } else if (plain.isEnum()) {
      return plain.getEnumConstants()[serial % plain.getEnumConstants().length];
    } else if (plain.isRecord()) {
      return record(plain);
    } else if (plain.isInterface()) {
      return record(
          Schema.variantsOf(plain).stream()
              .min(
                  Comparator.<Class<?>, Boolean>comparing(open::contains)
                      .thenComparing(variant -> !leadsToNew(variant, new HashSet<>(open)))
                      .thenComparing(made::contains)
                      .thenComparing(variant -> partsOf(variant).contains(plain)))
              .orElseThrow());
    }
    return switch (plain.getSimpleName()) {
      case "boolean", "Boolean" -> serial % 2 == 0;
      case "byte" -> (byte) serial;
      case "int", "Integer" -> serial;
      case "long", "Long" -> serial * 1_000_003L;
      case "double", "Double" -> serial / 8.0;
      case "String" -> "s" + serial;
      case "Duration" -> Duration.ofMillis(serial);
      case "BitSet" -> BitSet.valueOf(new long[] {serial});
      default -> throw new IllegalArgumentException("no sample of " + type);
    };
  }

  private Object collection(ParameterizedType type, boolean fill) {
    Class<?> kind = (Class<?>) type.getRawType();
    List<Object> parts =
        fill
            ? Arrays.stream(type.getActualTypeArguments()).map(part -> make(part, false)).toList()
            : List.of();
    if (Map.class.isAssignableFrom(kind)) {
      return new TreeMap<>(fill ? Map.of(parts.getFirst(), parts.getLast()) : Map.of());
    }
    return kind == Optional.class
        ? parts.stream().findAny()
        : kind == List.class ? parts : new TreeSet<>(parts);
  }

  private Object record(Class<?> type) {
    boolean first = made.add(type);
    boolean outermost = open.add(type);
    RecordComponent[] components = type.getRecordComponents();
    @Nullable Object[] values = new Object[components.length];
    for (int i = 0; i < values.length; i++) {
      Type part = components[i].getGenericType();
      if (components[i].getName().equals("clusterVersion")) {
        values[i] = ClusterVersion.NEWEST;
      } else if (first
          || !components[i].getAnnotatedType().isAnnotationPresent(Nullable.class)
          || leadsToNew(part, new HashSet<>(open))) {
        values[i] = make(part, first);
      }
    }
    if (outermost) {
      open.remove(type);
    }
    try {
      Constructor<?> canonical =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      canonical.setAccessible(true);
      return canonical.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("no sample of " + type, e);
    }
  }

  private boolean leadsToNew(Type type, Set<Type> visited) {
    return visited.add(type)
        && ((type instanceof Class<?> plain && plain.isRecord() && !made.contains(plain))
            || partsOf(type).stream().anyMatch(part -> leadsToNew(part, visited)));
  }

  private static List<? extends Type> partsOf(Type type) {
    return switch (type) {
      case ParameterizedType generic -> List.of(generic.getActualTypeArguments());
      case Class<?> plain when plain.isRecord() ->
          Arrays.stream(plain.getRecordComponents()).map(RecordComponent::getGenericType).toList();
      case Class<?> plain when plain.isInterface() -> Schema.variantsOf(plain);
      default -> List.of();
    };
  }
}
