package io.tidemark.expression.program;

import io.tidemark.expression.function.Casts;
import io.tidemark.expression.function.Functions;
import io.tidemark.expression.function.Library;
import io.tidemark.expression.function.kernel.Coercions;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.expression.program.KeyListStep.Alternative;
import io.tidemark.plan.Expr;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Adds expressions' steps to one block, and reuses the steps that are sure to have run before. */
final class Compiler {
  private final Block block;
  private final boolean hoistsConstants;
  private final ProgramSize size;
  private final Map<Expr, ProgramStep> compiled = new HashMap<>();

  /** The compiler of the enclosing block, whose rows include this one's. */
  private final @Nullable Compiler outer;

  Compiler(Block block, boolean hoistsConstants, ProgramSize size) {
    this(block, hoistsConstants, size, null);
  }

  private Compiler(
      Block block, boolean hoistsConstants, ProgramSize size, @Nullable Compiler outer) {
    this.size = size;
    this.block = block;
    this.hoistsConstants = hoistsConstants;
    this.outer = outer;
  }

  ProgramStep compile(Expr expression) {
    for (Compiler scope = this; scope != null; scope = scope.outer) {
      ProgramStep known = scope.compiled.get(expression);
      if (known != null) {
        return known;
      }
    }
    size.countStep();
    ProgramStep step = build(expression);
    compiled.put(expression, step);
    return step;
  }

  private ProgramStep build(Expr expression) {
    if (hoistsConstants && isConstant(expression)) {
      return block.add(
          new ConstantStep(expression, contains(expression, Expr.Parameter.class), size));
    }
    return switch (expression) {
      case Expr.ColumnRef(int index, SqlType type) ->
          block.add(new InputStep(type, program -> program.input.column(index)));
      case Expr.Parameter(int index, SqlType type) ->
          block.add(new InputStep(type, program -> program.parameters[index]));
      case Expr.Literal literal -> {
        Vector value = TextFormat.parse(literal.type(), literal.text());
        yield block.add(new InputStep(literal.type(), _ -> value));
      }
      case Expr.Cast(Expr operand, SqlType type) ->
          Casts.changesNothing(operand.type(), type)
              ? compile(operand)
              : apply(Casts.of(operand.type(), type), List.of(operand));
      case Expr.Case choice ->
          choice(choice.conditions(), choice.results(), choice.otherwise(), choice.type());
      case Expr.Call call -> call(call);
    };
  }

  private ProgramStep call(Expr.Call call) {
    Overload overload =
        Library.resolve(call.function(), call.arguments().stream().map(Expr::type).toList());
    if (overload.result().kind() != call.type().kind()) {
      return compile(
          new Expr.Cast(
              new Expr.Call(call.function(), call.arguments(), overload.result()), call.type()));
    }
    List<Expr> arguments = Coercions.convert(call.arguments(), overload.parameters());
    return switch (call.function()) {
      case "and" -> logic(arguments, false);
      case "or" ->
          arguments.size() < KeyListStep.LEAST_ALTERNATIVES
              ? logic(arguments, true)
              : longOr(arguments);
      case "coalesce" ->
          choice(
              arguments.subList(0, arguments.size() - 1), null, arguments.getLast(), call.type());
      case Functions.VALUE_OR_NULL, Functions.ERROR_OF ->
          block.add(
              new CatchStep(
                  arguments.getFirst(),
                  call.function().equals(Functions.ERROR_OF),
                  hoistsConstants,
                  size));
      case "in" ->
          compile(membership(arguments.getFirst(), arguments.subList(1, arguments.size())));
      default -> apply(overload, arguments);
    };
  }

  private ProgramStep apply(Overload overload, List<Expr> arguments) {
    return block.add(new KernelStep(overload, arguments.stream().map(this::compile).toList()));
  }

  private ProgramStep logic(List<Expr> arguments, boolean deciding) {
    compile(arguments.getFirst());
    Compiler narrowing = nested();
    return block.add(new LogicStep(arguments.stream().map(narrowing::next).toList(), deciding));
  }

  /** Makes one step of each long run of alternatives over the same fields. */
  private ProgramStep longOr(List<Expr> arguments) {
    Compiler narrowing = nested();
    List<Operand> operands = new ArrayList<>();
    for (int from = 0, to; from < arguments.size(); from = to) {
      List<Alternative> run = runFrom(arguments.subList(from, arguments.size()));
      to = from + Math.max(1, run.size());
      if (run.size() < KeyListStep.LEAST_ALTERNATIVES) {
        arguments.subList(from, to).forEach(each -> operands.add(narrowing.next(each)));
      } else {
        Compiler own = narrowing.nested();
        List<Operand> fields = run.getFirst().fields().stream().map(own::next).toList();
        ProgramStep step = new KeyListStep(fields, run.stream().map(Alternative::key).toList());
        operands.add(new Operand(own.block, own.block.add(step)));
      }
    }
    return block.add(new LogicStep(operands, true));
  }

  private static List<Alternative> runFrom(List<Expr> conditions) {
    List<Alternative> run = new ArrayList<>();
    Map<List<SqlType>, List<SqlType>> comparedAs = new HashMap<>();
    for (Expr condition : conditions) {
      Alternative next = Alternative.of(condition, comparedAs);
      if (next == null || !(run.isEmpty() || next.fields().equals(run.getFirst().fields()))) {
        break;
      }
      run.add(next);
    }
    return run;
  }

  /** Compiles a CASE or, without results, a COALESCE. */
  private ProgramStep choice(
      List<Expr> tests, @Nullable List<Expr> results, Expr otherwise, SqlType type) {
    if (!tests.isEmpty()) {
      // Every row reaches the first test, so later expressions may share it.
      compile(tests.getFirst());
    }
    Compiler narrowing = nested();
    List<ChoiceStep.Branch> branches = new ArrayList<>();
    for (int i = 0; i < tests.size(); i++) {
      Operand test = narrowing.next(tests.get(i));
      branches.add(
          new ChoiceStep.Branch(
              test, results == null ? null : narrowing.nested().next(results.get(i))));
    }
    return block.add(new ChoiceStep(branches, narrowing.next(otherwise), type));
  }

  private Compiler nested() {
    return new Compiler(new Block(), hoistsConstants, size, this);
  }

  /** Compiles an operand that gets a subset of the rows of this compiler's earlier operands. */
  private Operand next(Expr expression) {
    Compiler own = nested();
    Operand operand = new Operand(own.block, own.compile(expression));
    compiled.putAll(own.compiled);
    return operand;
  }

  /** A list of constants becomes one array, which is built once and searched quickly. */
  private static Expr membership(Expr value, List<Expr> list) {
    if (list.size() > 1
        && value.type().element() == null
        && list.stream().allMatch(Compiler::isConstant)) {
      return Functions.call("= any", List.of(value, Functions.call("array", list)));
    }
    return Functions.call(
        "or", list.stream().map(item -> Functions.call("=", List.of(value, item))).toList());
  }

  static boolean isConstant(Expr expression) {
    return !contains(expression, Expr.ColumnRef.class);
  }

  private static boolean contains(Expr expression, Class<? extends Expr> leaf) {
    return switch (expression) {
      case Expr.ColumnRef _, Expr.Literal _, Expr.Parameter _ -> leaf.isInstance(expression);
      case Expr.Cast cast -> contains(cast.operand(), leaf);
      case Expr.Call call -> containsAny(call.arguments(), leaf);
      case Expr.Case choice ->
          containsAny(choice.conditions(), leaf)
              || containsAny(choice.results(), leaf)
              || contains(choice.otherwise(), leaf);
    };
  }

  private static boolean containsAny(List<Expr> expressions, Class<? extends Expr> leaf) {
    for (Expr expression : expressions) {
      if (contains(expression, leaf)) {
        return true;
      }
    }
    return false;
  }
}
