package io.tidemark.runtime.codec;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonValue;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * What {@link Codec} writes for some types: the encoded names of all their fields, variants and
 * constants. {@code @JsonProperty} and {@code @JsonTypeName} set those names apart from Java's. A
 * type with {@code @JsonValue} counts as what that method returns.
 */
public final class Schema {
  /** The member that gives the shape in which a type is also read. */
  public static final String FORMERLY = "~formerly";

  /** These records are written as one string or number. */
  private static final Map<Class<?>, String> SCALARS =
      Map.of(
          NodeId.class,
          "String",
          RelationId.class,
          "int",
          Integer.class,
          "int",
          Long.class,
          "long");

  private final Function<Class<?>, String> labels;
  private final Predicate<AnnotatedElement> listed;
  private final boolean ofMessages;
  private final Set<Class<?>> seen = new HashSet<>();
  private final Map<String, Map<String, String>> types = new LinkedHashMap<>();

  /** Takes what to call each record, enum and sealed interface. Those labels are never encoded. */
  public Schema(Function<Class<?>, String> labels) {
    this(labels, _ -> true, false);
  }

  private Schema(
      Function<Class<?>, String> labels, Predicate<AnnotatedElement> listed, boolean ofMessages) {
    this.labels = labels;
    this.listed = listed;
    this.ofMessages = ofMessages;
  }

  /**
   * Returns a checksum that differs only between builds whose {@link Codec} writes other bytes.
   * Members with {@link io.tidemark.types.Since} count in no checksum.
   */
  public static int checksum(List<Class<?>> roots) {
    return checksum(roots, false);
  }

  /** Returns a checksum of the types and their order alone, which is all that messages hold. */
  public static int checksumWithoutNames(List<Class<?>> roots) {
    return checksum(roots, true);
  }

  private static int checksum(List<Class<?>> roots, boolean ofMessages) {
    Map<Class<?>, String> numbers = new LinkedHashMap<>();
    Schema schema =
        new Schema(
            type -> numbers.computeIfAbsent(type, _ -> "#" + numbers.size()),
            member -> !Members.isAdded(member),
            ofMessages);
    String text =
        roots.stream().map(schema::add).toList()
            + " "
            + schema.types.values().stream()
                .map(members -> ofMessages ? members.values() : members)
                .toList();
    CRC32C checksum = new CRC32C();
    checksum.update(text.getBytes(StandardCharsets.UTF_8));
    return (int) checksum.getValue();
  }

  /**
   * Returns the members of each type that has been added, by its label. A field maps to its type, a
   * variant ({@code |Name}) to its record, and a constant ({@code =NAME}) to nothing.
   */
  public Map<String, Map<String, String>> types() {
    return types;
  }

  /** Adds a type with all that it contains, and returns how the schema refers to it. */
  public String add(Type type) {
    if (type instanceof ParameterizedType generic) {
      return Arrays.stream(generic.getActualTypeArguments())
          .map(this::add)
          .collect(Collectors.joining(",", add(generic.getRawType()) + "<", ">"));
    }
    Class<?> plain = (Class<?>) type;
    if (plain.isArray()) {
      return add(plain.getComponentType()) + "[]";
    }
    if (SCALARS.containsKey(plain) || plain.getClassLoader() == null) {
      return SCALARS.getOrDefault(plain, plain.getSimpleName());
    }
    for (Method method : plain.getDeclaredMethods()) {
      // Messages hold such a type's components.
      if (!ofMessages && method.isAnnotationPresent(JsonValue.class)) {
        return add(method.getGenericReturnType());
      }
    }
    String label = labels.apply(plain);
    if (seen.add(plain)) {
      Map<String, String> members = new LinkedHashMap<>();
      types.put(label, members);
      addMembers(plain, members);
      FormerShapes.migrationOf(plain)
          .filter(_ -> !ofMessages)
          .ifPresent(
              migration -> members.put(FORMERLY, add(migration.getGenericParameterTypes()[0])));
    }
    return label;
  }

  /** Returns the records that implement a sealed interface, in the order of their declaration. */
  public static List<Class<?>> variantsOf(Class<?> type) {
    return leaves(type).distinct().toList();
  }

  private void addMembers(Class<?> type, Map<String, String> members) {
    if (type.isEnum()) {
      for (Object constant : type.getEnumConstants()) {
        if (listed.test(Members.fieldOf((Enum<?>) constant))) {
          members.put("=" + Codec.decode(Codec.encode(constant), String.class), "");
        }
      }
    } else if (type.isRecord()) {
      for (RecordComponent component : type.getRecordComponents()) {
        if (listed.test(component.getAccessor())) {
          members.put(nameOf(component), add(component.getGenericType()));
        }
      }
    } else if (type.isSealed()) {
      variantsOf(type).stream()
          .filter(listed)
          .forEach(variant -> members.put("|" + nameOf(variant), add(variant)));
    } else {
      throw new IllegalArgumentException(type + " is no record, enum or sealed interface");
    }
  }

  private static Stream<Class<?>> leaves(Class<?> type) {
    return type.isInterface()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(Schema::leaves)
        : Stream.of(type);
  }

  private static String nameOf(Class<?> variant) {
    JsonTypeName name = variant.getAnnotation(JsonTypeName.class);
    return name == null ? variant.getSimpleName() : name.value();
  }

  private static String nameOf(RecordComponent component) {
    JsonProperty name = component.getAccessor().getAnnotation(JsonProperty.class);
    return name == null ? component.getName() : name.value();
  }
}
