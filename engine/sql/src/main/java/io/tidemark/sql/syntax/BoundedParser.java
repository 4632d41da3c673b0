package io.tidemark.sql.syntax;

import io.tidemark.sql.grammar.SqlParser;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.ATNConfig;
import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.atn.PredictionContext;
import org.antlr.v4.runtime.atn.PredictionContextCache;
import org.antlr.v4.runtime.dfa.DFA;
import org.antlr.v4.runtime.dfa.DFAState;

/**
 * The generated parser with bounds on its stack and memory. To tell {@code ((SELECT ...} apart from
 * a value in brackets, ANTLR reads ahead any distance, and it would keep a state of about 3 KB for
 * each step for ever.
 */
final class BoundedParser extends SqlParser {
  private static final int MAX_STATES = 10_000;
  private static final AtomicReference<Predictions> SHARED =
      new AtomicReference<>(new Predictions());

  BoundedParser(List<Token> tokens) {
    super(new CommonTokenStream(new ListTokenSource(tokens)));
    setInterpreter(
        new Predictor(this, SHARED.updateAndGet(p -> p.isFull() ? new Predictions() : p)));
    // Room for ten children in each node would be a fifth of a long statement's tree.
    setTrimParseTree(true);
  }

  /** Every cycle of the grammar passes through one of its left-recursive rules, or a join. */
  @Override
  public void enterRecursionRule(ParserRuleContext rule, int state, int index, int precedence) {
    StatementLimits.checkTreeDepth(_precedenceStack.size());
    super.enterRecursionRule(rule, state, index, precedence);
  }

  @Override
  public void enterRule(ParserRuleContext rule, int state, int index) {
    if (index == RULE_join) {
      StatementLimits.checkTreeDepth(rule.depth());
    }
    super.enterRule(rule, state, index);
  }

  /** What parsers have learnt about the grammar. It is dropped as a whole when it is full. */
  private static final class Predictions {
    final DFA[] decisions = new DFA[_ATN.getNumberOfDecisions()];
    final PredictionContextCache stacks = new PredictionContextCache();
    final AtomicInteger states = new AtomicInteger();

    Predictions() {
      Arrays.setAll(decisions, i -> new DFA(_ATN.getDecisionState(i), i));
    }

    boolean isFull() {
      return states.get() > MAX_STATES;
    }
  }

  private static final class Predictor extends ParserATNSimulator {
    private final Predictions predictions;
    private int added;

    Predictor(SqlParser parser, Predictions predictions) {
      super(parser, _ATN, predictions.decisions, predictions.stacks);
      this.predictions = predictions;
    }

    @Override
    protected DFAState addDFAState(DFA dfa, DFAState state) {
      for (ATNConfig config : state.configs) {
        StatementLimits.checkTreeDepth(depthOf(config.context));
      }
      DFAState known = super.addDFAState(dfa, state);
      // Only a state that was new gets a number.
      if (state.stateNumber >= 0) {
        predictions.states.incrementAndGet();
        if (++added > MAX_STATES) {
          throw StatementLimits.tooComplex("parsing it needs too much look-ahead");
        }
      }
      return known;
    }

    private static int depthOf(PredictionContext top) {
      int depth = 0;
      for (PredictionContext rule = top; rule != null; rule = rule.getParent(0)) {
        depth++;
      }
      return depth;
    }
  }
}
