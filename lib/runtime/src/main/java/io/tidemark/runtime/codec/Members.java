package io.tidemark.runtime.codec;

import io.tidemark.types.Since;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.RecordComponent;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Lists a type's members in the order of their tags in messages: by {@link Since}, and then as they
 * are declared. So an addition changes no other member's tag, wherever it stands in the source.
 */
public final class Members {
  private Members() {}

  public static List<RecordComponent> components(Class<?> record) {
    return byTag(Stream.of(record.getRecordComponents()), RecordComponent::getAccessor);
  }

  public static List<Class<?>> variants(Class<?> sealed) {
    return byTag(Schema.variantsOf(sealed).stream(), variant -> variant);
  }

  public static List<Enum<?>> constants(Class<?> enumeration) {
    return byTag(Stream.of((Enum<?>[]) enumeration.getEnumConstants()), Members::fieldOf);
  }

  /** Takes a variant, a constant's field or a component's accessor. */
  public static boolean isAdded(AnnotatedElement member) {
    return member.isAnnotationPresent(Since.class);
  }

  static AnnotatedElement fieldOf(Enum<?> constant) {
    try {
      return constant.getDeclaringClass().getField(constant.name());
    } catch (NoSuchFieldException e) {
      throw new IllegalStateException(e);
    }
  }

  private static <T> List<T> byTag(Stream<T> members, Function<T, AnnotatedElement> annotated) {
    return members
        .sorted(
            Comparator.comparingInt(member -> {
              Since since = annotated.apply(member).getAnnotation(Since.class);
              return since == null ? 0 : since.value();
            }))
        .toList();
  }
}
