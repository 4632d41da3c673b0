package io.tidemark.runtime.message;

import io.tidemark.runtime.codec.Members;
import io.tidemark.types.Shareable;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record's components, in order. They are looked up at first use, since types may recur. */
final class RecordFormat implements Format {
  private record Component(
      MethodHandle getter, Format format, boolean primitive, boolean added, int tag) {}

  private record Layout(MethodHandle constructor, Component[] components) {}

  private final Class<?> type;
  private volatile @Nullable Layout layout;

  RecordFormat(Class<?> type) {
    this.type = type;
  }

  @Override
  public void write(Sink out, Object record) {
    int number = out.beginRecord();
    for (Component component : layout().components) {
      Object value = call(component.getter, record);
      if (component.primitive) {
        component.format.write(out, value);
      } else if (!component.added) {
        out.nullable(component.format, value);
      } else if (value != null) {
        out.add(new AddedField(number, component.tag), component.format, value);
      }
    }
  }

  @Override
  public Object read(Source in) {
    Layout known = layout();
    int number = in.beginRecord();
    @Nullable Object[] values = new Object[known.components.length];
    for (int i = 0; i < values.length; i++) {
      Component component = known.components[i];
      if (component.primitive) {
        values[i] = component.format.read(in);
      } else if (!component.added) {
        values[i] = in.nullable(component.format);
      } else {
        values[i] = in.added(new AddedField(number, component.tag), component.format);
      }
    }
    Object record = call(known.constructor, values);
    return record instanceof Shareable value ? in.share(value) : record;
  }

  private Layout layout() {
    Layout known = layout;
    if (known == null) {
      try {
        known = inspect();
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException(type + " cannot be sent", e);
      }
      layout = known;
    }
    return known;
  }

  private Layout inspect() throws ReflectiveOperationException {
    MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
    MethodType unary = MethodType.genericMethodType(1);
    RecordComponent[] declared = type.getRecordComponents();
    List<String> byTag = Members.components(type).stream().map(RecordComponent::getName).toList();
    Component[] components = new Component[declared.length];
    for (int i = 0; i < declared.length; i++) {
      Class<?> kind = declared[i].getType();
      boolean added = Members.isAdded(declared[i].getAccessor());
      if (added && !declared[i].getAnnotatedType().isAnnotationPresent(Nullable.class)) {
        throw new IllegalArgumentException(declared[i] + " has @Since, and so must be @Nullable");
      }
      components[i] =
          new Component(
              lookup.findGetter(type, declared[i].getName(), kind).asType(unary),
              Formats.of(declared[i].getGenericType()),
              kind.isPrimitive(),
              added,
              byTag.indexOf(declared[i].getName()));
    }
    Class<?>[] kinds =
        Arrays.stream(declared).map(RecordComponent::getType).toArray(Class<?>[]::new);
    return new Layout(
        lookup
            .findConstructor(type, MethodType.methodType(void.class, kinds))
            .asSpreader(Object[].class, kinds.length)
            .asType(unary),
        components);
  }

  private static Object call(MethodHandle handle, Object argument) {
    try {
      return (Object) handle.invokeExact(argument);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
