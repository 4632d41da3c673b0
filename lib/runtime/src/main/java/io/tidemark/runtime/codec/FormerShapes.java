package io.tidemark.runtime.codec;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.types.Formerly;
import java.lang.reflect.Method;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.jsontype.TypeDeserializer;

/** Reads a type that has a {@link Formerly} method in either of its shapes. */
final class FormerShapes extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;
  private static final String VARIANT = JsonTypeInfo.Id.SIMPLE_NAME.getDefaultPropertyName();

  static Optional<Method> migrationOf(Class<?> type) {
    return Stream.of(type.getDeclaredMethods())
        .filter(method -> method.isAnnotationPresent(Formerly.class))
        .findAny();
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription.Supplier type, ValueDeserializer<?> usual) {
    return migrationOf(type.getBeanClass())
        .<ValueDeserializer<?>>map(migration -> new EitherShape(usual, migration))
        .orElse(usual);
  }

  private static final class EitherShape extends DelegatingDeserializer {
    private final Method migration;

    EitherShape(ValueDeserializer<?> usual, Method migration) {
      super(usual);
      this.migration = migration;
      migration.setAccessible(true);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> usual) {
      return new EitherShape(usual, migration);
    }

    @Override
    public Object deserialize(JsonParser in, DeserializationContext context) {
      // A variant's object is open already.
      return in.currentToken().isScalarValue() || in.isExpectedStartArrayToken()
          ? former(in, context)
          : super.deserialize(in, context);
    }

    /** A variant's name is always written first. */
    @Override
    public Object deserializeWithType(
        JsonParser in, DeserializationContext context, TypeDeserializer variants) {
      return in.isExpectedStartObjectToken()
              && in.nextToken() == JsonToken.PROPERTY_NAME
              && in.currentName().equals(VARIANT)
          ? super.deserializeWithType(in, context, variants)
          : former(in, context);
    }

    private Object former(JsonParser in, DeserializationContext context) {
      Object old =
          context.readValue(in, context.constructType(migration.getGenericParameterTypes()[0]));
      try {
        return migration.invoke(null, old);
      } catch (ReflectiveOperationException e) {
        throw context.instantiationException(migration.getDeclaringClass(), e);
      }
    }
  }
}
