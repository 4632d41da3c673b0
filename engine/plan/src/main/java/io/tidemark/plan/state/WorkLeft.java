package io.tidemark.plan.state;

import io.tidemark.types.RelationId;

/** Work that an operator has put off to later epochs. A change of it may be negative. */
public sealed interface WorkLeft extends RelationStatus.Counted {
  /** Counts the shards' tables that a building view has begun to load and not finished. */
  record Loading(RelationId view, int operator, long tables) implements WorkLeft {}

  /** Counts the shards in which an operator has put off output that is too much for one epoch. */
  record Bursting(RelationId view, int operator, long shards) implements WorkLeft {}

  /** Counts the shards whose burst has lasted so long that the view should get no more input. */
  record Overloaded(RelationId view, int operator, long shards) implements WorkLeft {}

  /** Counts the input that a view had no time for, and that is stored. */
  record Behind(RelationId view, int operator, long bytes) implements WorkLeft {}

  @Override
  default String message() {
    return switch (this) {
      case Loading _ -> "a table is only partly loaded";
      case Bursting _ -> "a burst of joined or expiring rows is still being worked off";
      case Overloaded _ -> "a backlog is still being worked off";
      case Behind _ -> "input that came too fast is still being worked off";
    };
  }

  @Override
  default WorkLeft plus(Counted change) {
    return copy(view(), operator(), amount() + ((WorkLeft) change).amount());
  }

  @Override
  default boolean isOver() {
    return amount() == 0;
  }

  @Override
  default WorkLeft at(RelationId otherView, int otherOperator) {
    return copy(otherView, otherOperator, amount());
  }

  private long amount() {
    return switch (this) {
      case Loading loading -> loading.tables();
      case Bursting burst -> burst.shards();
      case Overloaded overload -> overload.shards();
      case Behind behind -> behind.bytes();
    };
  }

  private WorkLeft copy(RelationId view, int operator, long amount) {
    return switch (this) {
      case Loading _ -> new Loading(view, operator, amount);
      case Bursting _ -> new Bursting(view, operator, amount);
      case Overloaded _ -> new Overloaded(view, operator, amount);
      case Behind _ -> new Behind(view, operator, amount);
    };
  }
}
