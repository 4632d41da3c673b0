package io.tidemark.plan.state;

import io.tidemark.types.RelationId;
import java.util.List;

/**
 * What a paced view does in one epoch. Such a view takes only the input that it has time for. The
 * rest is stored, and the view is {@linkplain WorkLeft.Behind behind} until it has taken that.
 * Every view with stored input is paced.
 *
 * @param stores whether new input may be stored. If not, it waits only behind earlier changes of
 *     the same relation, so an input that has caught up stays so.
 * @param rows how many rows of input each worker may give it
 * @param operators the only ones that get stored input, counted from 1. Empty stands for all.
 */
public record CatchUp(RelationId view, boolean stores, int rows, List<Integer> operators) {
  public boolean feeds(int operator) {
    return operators.isEmpty() || operators.contains(operator);
  }
}
