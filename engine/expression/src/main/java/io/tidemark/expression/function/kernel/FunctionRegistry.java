package io.tidemark.expression.function.kernel;

import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Collects the functions by name. */
public final class FunctionRegistry {
  /** Begins the name of a function whose result has changed since a release. */
  public static final String REVISED = "revised ";

  /** A function whose parameters depend on its arguments, such as {@code coalesce}. */
  public interface Generic {
    /** Returns null to leave the call to the plain overloads. */
    @Nullable Overload resolve(List<SqlType> arguments);
  }

  private final Map<String, List<Overload>> overloads = new HashMap<>();
  private final Map<String, Generic> generics = new HashMap<>();

  public void add(String name, Overload overload) {
    overloads.computeIfAbsent(name, _ -> new ArrayList<>()).add(overload);
  }

  public void add(String name, List<SqlType> parameters, SqlType result, Kernel kernel) {
    add(name, Overload.of(parameters, result, kernel));
  }

  public void add(
      String name, List<SqlType> parameters, SqlType result, Arguments.Formula formula) {
    add(name, Overload.byRow(parameters, result, formula));
  }

  /** Makes another name for the overloads that a function has so far. */
  public void alias(String name, String original) {
    overloads(original).forEach(overload -> add(name, overload));
  }

  public void addGeneric(String name, Generic generic) {
    generics.put(name, generic);
  }

  /** Returns the names that are not refused in all their forms. */
  public Set<String> names() {
    Set<String> names = new TreeSet<>(generics.keySet());
    overloads.forEach((name, forms) -> {
      if (forms.stream().anyMatch(form -> form.refusal() == null)) {
        names.add(name);
      }
    });
    return names;
  }

  public List<Overload> overloads(String name) {
    return overloads.getOrDefault(name, List.of());
  }

  public @Nullable Generic generic(String name) {
    return generics.get(name);
  }

  /** Returns the name of a function's first meaning, or of its revised one. */
  public static String revision(String function, boolean revised) {
    return revised ? REVISED + function : function;
  }
}
