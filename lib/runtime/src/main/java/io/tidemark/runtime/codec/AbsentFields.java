package io.tidemark.runtime.codec;

import io.tidemark.types.Shareable;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.ValueInstantiators;
import tools.jackson.databind.deser.bean.PropertyValueBuffer;

/**
 * Gives a record's component its default if the data was written before it existed. That is null if
 * it is nullable, and otherwise zero, false, empty, the first constant, or a record of defaults.
 */
final class AbsentFields extends ValueInstantiators.Base {
  private static final Map<Class<?>, Supplier<Object>> EMPTY =
      Map.ofEntries(
          Map.entry(String.class, () -> ""),
          Map.entry(Duration.class, () -> Duration.ZERO),
          Map.entry(Optional.class, Optional::empty),
          Map.entry(BitSet.class, BitSet::new),
          Map.entry(List.class, List::of),
          Map.entry(Set.class, Set::of),
          Map.entry(Map.class, Map::of),
          Map.entry(SortedSet.class, TreeSet::new),
          Map.entry(NavigableSet.class, TreeSet::new),
          Map.entry(SortedMap.class, TreeMap::new),
          Map.entry(NavigableMap.class, TreeMap::new));

  @Override
  public ValueInstantiator modifyValueInstantiator(
      DeserializationConfig config, BeanDescription.Supplier type, ValueInstantiator standard) {
    return type.getBeanClass().isRecord() ? new Filling(standard) : standard;
  }

  private static @Nullable Object defaultOf(RecordComponent component) {
    Class<?> type = component.getType();
    if (component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
      return null;
    } else if (type.isPrimitive()) {
      return Array.get(Array.newInstance(type, 1), 0);
    } else if (type.isArray()) {
      return Array.newInstance(type.getComponentType(), 0);
    } else if (type.isEnum()) {
      return type.getEnumConstants()[0];
    } else if (type.isRecord()) {
      return recordOfDefaults(type);
    }
    Supplier<Object> empty = EMPTY.get(type);
    if (empty == null) {
      throw new IllegalArgumentException(component + " is missing, and has no default");
    }
    return empty.get();
  }

  private static Object recordOfDefaults(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    try {
      Constructor<?> canonical =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      canonical.setAccessible(true);
      return canonical.newInstance(
          Arrays.stream(components).map(AbsentFields::defaultOf).toArray());
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(type + " has no default", e);
    }
  }

  private static final class Filling extends ValueInstantiator.Delegating {
    Filling(ValueInstantiator standard) {
      super(standard);
    }

    @Override
    public ValueInstantiator createContextual(
        DeserializationContext context, BeanDescription.Supplier type) {
      return new Filling(delegate().createContextual(context, type));
    }

    @Override
    public Object createFromObjectWith(
        DeserializationContext context, SettableBeanProperty[] fields, PropertyValueBuffer read) {
      for (SettableBeanProperty field : fields) {
        if (!read.hasParameter(field)) {
          RecordComponent absent = getValueClass().getRecordComponents()[field.getCreatorIndex()];
          read.assignParameter(field, defaultOf(absent));
        }
      }
      return ((Shareable.Pool) context.getAttribute(Shareable.Pool.class))
          .share(delegate().createFromObjectWith(context, fields, read));
    }
  }
}
