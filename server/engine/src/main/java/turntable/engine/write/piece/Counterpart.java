package turntable.engine.write.piece;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.rows.RowKey;
import turntable.engineapi.Flow;
import turntable.engineapi.Partnership;
import turntable.engineapi.Partnership.Account;
import turntable.engineapi.Partnership.Influence;
import turntable.engineapi.Partnership.Left;
import turntable.engineapi.Partnership.Passed;
import turntable.engineapi.Partnership.Stop;
import turntable.engineapi.Partnership.Told;
import turntable.engineapi.Values;
import turntable.table.Row;

/**
 * What one run of a piece knows of the other writer's last run, and what it has to tell that
 * writer.
 */
final class Counterpart {
  static final Account UNHEARD = Account.of(Influence.NONE);

  private record Guess(int step, Flow flow) {}

  private Account theirs;
  private final List<Partnership.Key> asked = new ArrayList<>(0);
  private final List<Told> told = new ArrayList<>(0);
  private final List<Passed> passed = new ArrayList<>(0);
  private final List<Left> left = new ArrayList<>(0);

  /** The other's steps whose results the run has guessed. */
  private final List<Guess> guesses = new ArrayList<>(0);

  Counterpart(Account theirs) {
    this.theirs = theirs;
  }

  Account account() {
    return theirs;
  }

  /** For a run that has ended. Returns whether the other's influence is another now. */
  boolean hear(Account now) {
    Influence before = theirs.influence();
    theirs = now;
    return !before.isSameAs(now.influence());
  }

  boolean isUnheard() {
    return theirs.influence().isSameAs(Influence.NONE);
  }

  void noteGuess(int step, Flow flow) {
    guesses.add(new Guess(step, flow));
  }

  /** Whether it tells nothing but what was guessed, and wants only parents, after this position. */
  boolean isAsGuessed(int position) {
    if (!theirs.influence().hasNoRest()) {
      return false;
    }
    for (Partnership.Key key : theirs.influence().asked()) {
      if (key.position() % 2 == 0 || key.position() < position) {
        return false;
      }
    }
    for (Guess guess : guesses) {
      Left result = leftBy(guess.step());
      if (result == null || !CallState.wasGuessedRight(guess.flow(), result)) {
        return false;
      }
    }
    return true;
  }

  @Nullable Stop stopAt(int position) {
    Stop stop = theirs.influence().stop();
    return stop != null && stop.position() == position ? stop : null;
  }

  /** The keys of this writer's tables that the other wants at a position. */
  List<Partnership.Key> askedAt(int position) {
    List<Partnership.Key> all = theirs.influence().asked();
    return all.isEmpty() ? all : all.stream().filter(key -> key.position() == position).toList();
  }

  void tell(Partnership.Key key, @Nullable Row row) {
    told.add(new Told(key, row == null ? null : Values.encode(Arrays.asList(row.values()))));
  }

  static List<Object> valuesOf(Partnership.Key key) {
    return List.copyOf(Values.decode(key.values()));
  }

  Partnership.Key ask(int position, long tableId, int constraint, List<Object> values, long keyId) {
    asked.add(
        new Partnership.Key(
            position, tableId, constraint, Values.encode(new ArrayList<>(values)), keyId));
    return asked.getLast();
  }

  /** For a step that starts again. */
  void forgetAsked(int position) {
    asked.removeIf(key -> key.position() == position);
  }

  /**
   * The values of a row of the other's table. It seems absent until the other has told it, and the
   * run is repeated.
   */
  byte @Nullable [] find(int position, long tableId, RowKey key) {
    Partnership.Key wanted = ask(position, tableId, key.constraint(), key.values(), 0);
    for (Told each : theirs.influence().told()) {
      if (each.key().isSameAs(wanted)) {
        return each.row();
      }
    }
    return null;
  }

  void tell(Left step) {
    left.add(step);
  }

  @Nullable Left leftBy(int step) {
    for (Left each : theirs.influence().left()) {
      if (each.step() == step) {
        return each;
      }
    }
    return null;
  }

  void pass(int step, List<@Nullable Object[]> rows) {
    passed.add(new Passed(step, Values.encodeRows(rows.iterator(), Integer.MAX_VALUE)));
  }

  List<@Nullable Object[]> passedBy(int step) {
    for (Passed each : theirs.influence().passed()) {
      if (each.step() == step) {
        return Values.decodeRows(each.rows());
      }
    }
    return List.of();
  }

  Influence influence(@Nullable Stop own) {
    return new Influence(own, asked, told, passed, left);
  }
}
