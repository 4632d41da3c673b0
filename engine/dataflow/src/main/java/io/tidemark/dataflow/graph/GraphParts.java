package io.tidemark.dataflow.graph;

import io.tidemark.plan.Expr;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.SqlType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the parts of a graph. It goes through all components of their records, so that no new
 * kind of node can be overlooked.
 */
public final class GraphParts {
  private record Shape(List<Method> accessors, Constructor<?> constructor) {}

  private static final ClassValue<Shape> SHAPES =
      new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
          List<RecordComponent> components = List.of(type.getRecordComponents());
          try {
            return new Shape(
                components.stream().map(RecordComponent::getAccessor).toList(),
                type.getConstructor(
                    components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new)));
          } catch (NoSuchMethodException e) {
            throw new InvariantViolation(type + " is not public: " + e);
          }
        }
      };

  private GraphParts() {}

  /** Returns a graph's expressions, each as often as it occurs. */
  static List<Expr> expressions(PhysicalGraph graph) {
    List<Expr> found = new ArrayList<>();
    var _ =
        map(
            graph,
            Expr.class,
            expression -> {
              found.add(expression);
              return expression;
            });
    return found;
  }

  /** Returns a graph in which each part of some type is changed, the inner ones first. */
  static <T> PhysicalGraph map(PhysicalGraph graph, Class<T> type, UnaryOperator<T> change) {
    return (PhysicalGraph)
        map(graph, part -> type.isInstance(part) ? change.apply(type.cast(part)) : part);
  }

  /** Changes all parts of one, the inner ones first. Expressions and types are not entered. */
  public static Object map(Object part, UnaryOperator<Object> change) {
    return switch (part) {
      case Expr _, SqlType _ -> change.apply(part);
      case List<?> list -> list.stream().map(item -> map(item, change)).toList();
      case Record whole -> change.apply(withComponents(whole, change));
      default -> part;
    };
  }

  private static Object withComponents(Record whole, UnaryOperator<Object> change) {
    Shape shape = SHAPES.get(whole.getClass());
    @Nullable Object[] components = new Object[shape.accessors.size()];
    try {
      for (int i = 0; i < components.length; i++) {
        Object component = shape.accessors.get(i).invoke(whole);
        components[i] = component == null ? null : map(component, change);
      }
      return shape.constructor.newInstance(components);
    } catch (ReflectiveOperationException e) {
      throw new InvariantViolation("cannot copy " + whole.getClass() + ": " + e);
    }
  }
}
