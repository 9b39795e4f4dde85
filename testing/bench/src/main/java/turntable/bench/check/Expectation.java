package turntable.bench.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** The writes that an answer must show, and those that it may show, each whole or not at all. */
public final class Expectation {
  /**
   * Past this many different outcomes, as when a stall piles writes on one row, only their range is
   * checked.
   */
  private static final int MAX_OUTCOMES = 1 << 10;

  // The sums of the writes that must show.
  private long rows;
  private long revisions;
  private long balance;

  private final List<Effect> possible = new ArrayList<>(0);

  void add(Effect effect, boolean sure) {
    if (sure) {
      addCertain(effect.rows(), effect.revisions(), effect.balance());
    } else {
      possible.add(effect);
    }
  }

  void addCertain(long moreRows, long moreRevisions, long moreBalance) {
    rows += moreRows;
    revisions += moreRevisions;
    balance += moreBalance;
  }

  public void verify(Effect seen, Supplier<String> what) {
    Effect certain = new Effect(rows, revisions, balance);
    if (!allows(seen.plus(certain.negated()))) {
      throw new WrongAnswer(
          what.get()
              + ": saw "
              + seen
              + ", but acknowledged writes add up to "
              + certain
              + " and those under way are "
              + possible);
    }
  }

  private boolean allows(Effect beyondCertain) {
    if (beyondCertain.equals(Effect.NONE)) {
      return true;
    }
    Set<Effect> outcomes = new HashSet<>(Set.of(Effect.NONE));
    for (Effect effect : possible) {
      outcomes.addAll(outcomes.stream().map(effect::plus).toList());
      if (outcomes.size() > MAX_OUTCOMES) {
        return inRange(beyondCertain, Effect::rows)
            && inRange(beyondCertain, Effect::revisions)
            && inRange(beyondCertain, Effect::balance);
      }
    }
    return outcomes.contains(beyondCertain);
  }

  private boolean inRange(Effect seen, ToLongFunction<Effect> part) {
    long value = part.applyAsLong(seen);
    return value >= possible.stream().mapToLong(part).filter(each -> each < 0).sum()
        && value <= possible.stream().mapToLong(part).filter(each -> each > 0).sum();
  }
}
