package turntable.control.shapes;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import turntable.controlapi.Caller;
import turntable.controlapi.Runs;

/**
 * A row that gives way when its shape has too many, and the row that stands for it from then on.
 * One dismissal takes all who share a row, so they are as closely related as can be.
 */
record Crowding(Runs row, Runs shared) {
  private static final Pattern NUMBER = Pattern.compile("[a-f]*+\\d[\\da-f]*+");

  /** Who may share a row, closest first. */
  private enum Circle {
    APPLICATION,
    NUMBERED_APPLICATIONS,
    ROLE,
    EVERYONE;

    Caller around(Runs row) {
      Caller caller = row.caller();
      Caller others = row.amongOthers().caller();
      return switch (this) {
        case APPLICATION -> caller;
        case NUMBERED_APPLICATIONS ->
            new Caller(caller.role(), NUMBER.matcher(caller.application()).replaceAll("*"));
        case ROLE -> new Caller(caller.role(), others.application());
        case EVERYONE -> others;
      };
    }

    Runs rowFor(Runs row) {
      return new Runs(row.shape(), around(row), row.count(), row.lastMillis(), null);
    }
  }

  private record Crowd(Circle circle, List<Runs> rows) {
    long size() {
      return circle == Circle.APPLICATION
          ? rows.size()
          : rows.stream().map(Runs::caller).distinct().count();
    }
  }

  /** The rows that may stand for this one. */
  static Stream<Runs> sharedRowsFor(Runs row) {
    return Stream.of(Circle.values()).map(circle -> circle.rowFor(row));
  }

  /** Of two rows or more, picks the longest silent in the largest close crowd. */
  static Crowding among(Collection<Runs> rows) {
    Crowd crowd =
        largest(rows, Circle.APPLICATION, Circle.NUMBERED_APPLICATIONS)
            .or(() -> largest(rows, Circle.ROLE))
            .or(() -> largest(rows, Circle.EVERYONE))
            .orElseThrow();
    return crowd.rows().stream()
        .map(row -> new Crowding(row, crowd.circle().rowFor(row)))
        .filter(each -> !each.row().equals(each.shared()))
        .min(Comparator.comparingLong(each -> each.row().lastMillis()))
        .orElseThrow();
  }

  private static Optional<Crowd> largest(Collection<Runs> rows, Circle... circles) {
    return Stream.of(circles)
        .flatMap(circle ->
            rows.stream().collect(Collectors.groupingBy(circle::around)).values().stream()
                .map(some -> new Crowd(circle, some)))
        .filter(crowd -> crowd.size() > 1)
        .max(Comparator.comparingLong(Crowd::size));
  }
}
