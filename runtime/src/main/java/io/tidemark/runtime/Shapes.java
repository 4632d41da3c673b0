package io.tidemark.runtime;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;

/** What {@link Codec} writes for some types: the names of all their variants and components. */
public final class Shapes {
  private final Set<Class<?>> seen = new HashSet<>();
  private final CRC32C checksum = new CRC32C();

  private Shapes() {}

  /** Returns a checksum that differs between builds in which the types are written differently. */
  public static int checksum(List<Class<?>> types) {
    Shapes shapes = new Shapes();
    types.forEach(shapes::add);
    return (int) shapes.checksum.getValue();
  }

  private void add(Type type) {
    if (type instanceof ParameterizedType generic) {
      add(generic.getRawType());
      Arrays.stream(generic.getActualTypeArguments()).forEach(this::add);
    } else if (type instanceof Class<?> plain) {
      add(plain.getSimpleName());
      if (seen.add(plain)) {
        addParts(plain);
      }
    }
  }

  private void addParts(Class<?> type) {
    if (type.isArray()) {
      add(type.getComponentType());
    } else if (type.isEnum()) {
      Arrays.stream(type.getEnumConstants()).forEach(constant -> add(((Enum<?>) constant).name()));
    } else if (type.isRecord()) {
      for (RecordComponent component : type.getRecordComponents()) {
        add(component.getName());
        add(component.getGenericType());
      }
    } else if (type.isSealed() && type.getClassLoader() != null) {
      Arrays.stream(type.getPermittedSubclasses())
          .sorted(Comparator.comparing(Class::getName))
          .forEach(this::add);
    }
  }

  private void add(String name) {
    checksum.update((name + " ").getBytes(StandardCharsets.UTF_8));
  }
}
