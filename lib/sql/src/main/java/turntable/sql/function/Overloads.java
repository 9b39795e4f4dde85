package turntable.sql.function;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import turntable.sql.function.Signature.Fixed;
import turntable.sql.function.Signature.Slot;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Chooses among overloads by the steps in the "Type Conversion" chapter of PostgreSQL's manual. */
final class Overloads {
  private Overloads() {}

  /** The best signatures: none if nothing fits, several if the call is ambiguous. */
  static List<Signature> choose(
      Collection<Signature> all, List<SqlType> arguments, boolean operator) {
    List<Signature> candidates =
        all.stream().filter(signature -> signature.takes(arguments.size())).toList();
    List<SqlType> assumed = operator ? assumeKnownType(arguments) : arguments;
    for (Signature candidate : candidates) {
      if (count(assumed, i -> isExact(candidate.parameter(i), assumed.get(i)))
          == arguments.size()) {
        return List.of(candidate);
      }
    }
    candidates = candidates.stream().filter(candidate -> candidate.accepts(arguments)).toList();
    candidates =
        best(
            candidates,
            candidate -> count(arguments, i -> isExact(candidate.parameter(i), arguments.get(i))));
    candidates =
        best(
            candidates,
            candidate ->
                count(
                    arguments,
                    i ->
                        isExact(candidate.parameter(i), arguments.get(i))
                            || isPreferredIn(
                                candidate.parameter(i), Types.category(arguments.get(i)))));
    if (candidates.size() > 1) {
      candidates = byCategoryOfUnknowns(candidates, arguments);
    }
    if (candidates.size() > 1) {
      List<Signature> fitting =
          candidates.stream()
              .filter(candidate -> candidate.accepts(assumeKnownType(arguments)))
              .toList();
      return fitting.size() == 1 ? fitting : candidates;
    }
    return candidates;
  }

  /** If all typed arguments have one type, gives it to the untyped ones too. */
  private static List<SqlType> assumeKnownType(List<SqlType> arguments) {
    List<SqlType> known =
        arguments.stream()
            .filter(type -> type.kind() != TypeKind.UNKNOWN)
            .map(SqlType::unmodified)
            .distinct()
            .toList();
    return known.size() == 1 ? Collections.nCopies(arguments.size(), known.getFirst()) : arguments;
  }

  private static List<Signature> byCategoryOfUnknowns(
      List<Signature> candidates, List<SqlType> arguments) {
    List<Signature> kept = new ArrayList<>(candidates);
    for (int i = 0; i < arguments.size(); i++) {
      if (arguments.get(i).kind() != TypeKind.UNKNOWN) {
        continue;
      }
      int position = i;
      List<Slot> slots =
          candidates.stream().map(candidate -> candidate.parameter(position)).toList();
      List<Character> categories = slots.stream().map(Overloads::category).distinct().toList();
      if (categories.size() > 1 && !categories.contains('S')) {
        return candidates;
      }
      char chosen = categories.contains('S') ? 'S' : categories.getFirst();
      boolean preferred = slots.stream().anyMatch(slot -> isPreferredIn(slot, chosen));
      kept.removeIf(candidate ->
          preferred
              ? !isPreferredIn(candidate.parameter(position), chosen)
              : category(candidate.parameter(position)) != chosen);
    }
    return kept.isEmpty() ? candidates : kept;
  }

  private static List<Signature> best(List<Signature> candidates, ToIntFunction<Signature> score) {
    int highest = candidates.stream().mapToInt(score).max().orElse(0);
    return candidates.stream().filter(candidate -> score.applyAsInt(candidate) == highest).toList();
  }

  private static int count(List<SqlType> arguments, IntPredicate test) {
    return (int) IntStream.range(0, arguments.size()).filter(test).count();
  }

  private static boolean isExact(Slot slot, SqlType argument) {
    return slot instanceof Fixed(SqlType type)
        && (type.equals(argument.unmodified().plain())
            || (type.named() instanceof NamedType.Row && type.equals(argument)));
  }

  private static boolean isPreferredIn(Slot slot, char category) {
    return slot instanceof Fixed(SqlType type)
        && Types.isPreferred(type)
        && Types.category(type) == category;
  }

  private static char category(Slot slot) {
    return slot instanceof Fixed(SqlType type) ? Types.category(type) : 'P';
  }
}
