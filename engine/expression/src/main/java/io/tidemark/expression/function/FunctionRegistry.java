package io.tidemark.expression.function;

import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Collects the functions by name. */
final class FunctionRegistry {
  /** A function whose parameters depend on its arguments, such as {@code coalesce}. */
  interface Generic {
    /** Returns null to leave the call to the plain overloads. */
    @Nullable Overload resolve(List<SqlType> arguments);
  }

  private final Map<String, List<Overload>> overloads = new HashMap<>();
  private final Map<String, Generic> generics = new HashMap<>();

  void add(String name, Overload overload) {
    overloads.computeIfAbsent(name, _ -> new ArrayList<>()).add(overload);
  }

  void add(String name, List<SqlType> parameters, SqlType result, Kernel kernel) {
    add(name, Overload.of(parameters, result, kernel));
  }

  void add(String name, List<SqlType> parameters, SqlType result, Arguments.Formula formula) {
    add(name, Overload.byRow(parameters, result, formula));
  }

  /** Makes another name for the overloads that a function has so far. */
  void alias(String name, String original) {
    overloads(original).forEach(overload -> add(name, overload));
  }

  void addGeneric(String name, Generic generic) {
    generics.put(name, generic);
  }

  /** Returns the names that are not refused in all their forms. */
  Set<String> names() {
    Set<String> names = new TreeSet<>(generics.keySet());
    overloads.forEach((name, forms) -> {
      if (forms.stream().anyMatch(form -> form.refusal() == null)) {
        names.add(name);
      }
    });
    return names;
  }

  List<Overload> overloads(String name) {
    return overloads.getOrDefault(name, List.of());
  }

  @Nullable Generic generic(String name) {
    return generics.get(name);
  }
}
