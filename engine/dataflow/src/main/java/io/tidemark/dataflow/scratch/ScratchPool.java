package io.tidemark.dataflow.scratch;

import io.tidemark.dataflow.ViewFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Numbered tools of one lane, whose only state is scratch memory. Each is made when rows first
 * reach it, and is kept for the next rows only if the budget covers it.
 */
public final class ScratchPool<T> {
  /**
   * Tools cannot tell their size, so it is estimated from their weight and the most rows that they
   * have held.
   */
  private static final int EMPTY_TOOL_BYTES = 8 << 10;

  private static final int ROW_BYTES = 160;

  private final ScratchBudget budget;
  private final List<ViewFailure.Culprit> owners;
  private final IntUnaryOperator weights;
  private final IntFunction<T> maker;
  private final Consumer<T> beforeDropping;
  private final List<@Nullable Slot<T>> slots;
  private final List<Slot<T>> filled = new ArrayList<>();
  private boolean overdrawn;

  private static final class Slot<T> {
    final int number;
    final int weight;
    final T tool;
    long paidBytes;
    boolean covered = true;

    Slot(int number, int weight, T tool) {
      this.weight = weight;
      this.number = number;
      this.tool = tool;
    }
  }

  /**
   * Makes a pool with a place for each entry of {@code owners}, the operator whose tool goes there.
   *
   * @param weights says how many times as large a tool is as one for narrow rows
   */
  public ScratchPool(
      ScratchBudget budget,
      List<ViewFailure.Culprit> owners,
      IntUnaryOperator weights,
      IntFunction<T> maker,
      Consumer<T> beforeDropping) {
    this.owners = owners;
    this.budget = budget;
    this.weights = weights;
    this.maker = maker;
    this.beforeDropping = beforeDropping;
    slots = new ArrayList<>(Collections.nCopies(owners.size(), null));
  }

  /** Returns a tool that is about to hold this many rows. */
  public T take(int number, int rows) {
    Slot<T> slot = slots.get(number);
    if (slot == null) {
      slot = new Slot<>(number, weights.applyAsInt(number), maker.apply(number));
      slots.set(number, slot);
      filled.add(slot);
    }
    long missingBytes = slot.weight * (EMPTY_TOOL_BYTES + (long) ROW_BYTES * rows) - slot.paidBytes;
    if (missingBytes > 0) {
      if (budget.tryTake(missingBytes)) {
        slot.paidBytes += missingBytes;
      } else {
        slot.covered = false;
        overdrawn = true;
      }
    }
    return slot.tool;
  }

  /** Returns a tool if it is there, and makes none. */
  public @Nullable T find(int number) {
    Slot<T> slot = slots.get(number);
    return slot == null ? null : slot.tool;
  }

  public Stream<T> tools() {
    return filled.stream().map(slot -> slot.tool);
  }

  /** Has each tool do something, and blames its view if that fails. */
  public void forEach(Consumer<T> work) {
    filled.forEach(slot -> use(slot, work));
  }

  private void use(Slot<T> slot, Consumer<T> work) {
    try {
      work.accept(slot.tool);
    } catch (RuntimeException | StackOverflowError e) {
      throw ViewFailure.blaming(owners.get(slot.number), e);
    }
  }

  /** Drops the tools that the budget does not cover. Whoever is using one may finish. */
  public void settle() {
    if (overdrawn) {
      drop(slot -> !slot.covered);
    }
  }

  public void clear() {
    drop(_ -> true);
  }

  private void drop(Predicate<Slot<T>> unwanted) {
    for (Slot<T> slot : filled) {
      if (unwanted.test(slot)) {
        use(slot, beforeDropping);
        budget.giveBack(slot.paidBytes);
        slots.set(slot.number, null);
      }
    }
    filled.removeIf(unwanted);
    overdrawn = false;
  }
}
