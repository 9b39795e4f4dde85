package turntable.sql.function;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.PseudoType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** Chooses among stored routines, and the built-in functions of the same name. */
public final class RoutineOverloads {
  /** A declared type: a {@link SqlType}, or a polymorphic {@link PseudoType}. */
  public record Declared(@Nullable SqlType type, @Nullable PseudoType pseudo) {
    private Signature.Slot slot() {
      return type != null
          ? new Signature.Fixed(type)
          : Signature.Polymorphic.valueOf(requireNonNull(pseudo).name());
    }

    public Declared element() {
      return type != null
          ? new Declared(type.element(), null)
          : new Declared(
              null,
              pseudo == PseudoType.ANYARRAY ? PseudoType.ANYELEMENT : PseudoType.ANYCOMPATIBLE);
    }
  }

  /** In place of a candidate's index. */
  public static final int BUILT_IN = -1;

  private RoutineOverloads() {}

  /**
   * The index of the best candidate, each of which has a type for each argument.
   *
   * @param builtIn the library's name for the function, or null if no built-in one can be meant
   * @param ahead how many of the candidates come before the built-in functions on the search path
   */
  public static int choose(
      String name,
      List<List<Declared>> candidates,
      @Nullable String builtIn,
      int ahead,
      List<SqlType> arguments) {
    List<Signature> stored =
        candidates.stream().map(each -> signature(each, new Declared(SqlType.TEXT, null))).toList();
    List<Signature> rivals =
        builtIn == null
            ? List.of()
            : Functions.signatures(builtIn).stream()
                .filter(each -> each.takes(arguments.size()))
                .toList();
    Map<List<Signature.Slot>, Signature> visible = new LinkedHashMap<>();
    Stream.of(stored.subList(0, ahead), rivals, stored.subList(ahead, stored.size()))
        .flatMap(List::stream)
        .forEach(each -> visible.putIfAbsent(each.parameters(), each));
    Signature exact =
        visible.get(
            arguments.stream()
                .<Signature.Slot>map(type ->
                    new Signature.Fixed(
                        type.equals(SqlType.REFCURSOR) ? type : type.ownUnmodified()))
                .toList());
    List<Signature> best =
        exact != null
            ? List.of(exact)
            : Overloads.choose(byCursors(visible.values(), arguments), arguments, false);
    if (best.size() > 1 || (best.isEmpty() && builtIn == null)) {
      throw Functions.unresolvedFunction(name, arguments, !best.isEmpty());
    }
    return best.isEmpty() ? BUILT_IN : stored.indexOf(best.getFirst());
  }

  /**
   * A refcursor is kept as a text, and either passes for the other. So this leaves out the
   * signatures that mix them up, if any other fits. A literal is rather a text.
   */
  private static Collection<Signature> byCursors(
      Collection<Signature> all, List<SqlType> arguments) {
    Signature.Slot cursor = new Signature.Fixed(SqlType.REFCURSOR);
    Signature.Slot text = new Signature.Fixed(SqlType.TEXT);
    Collection<Signature> kept = all;
    for (boolean literals : List.of(false, true)) {
      for (int i = 0; i < arguments.size(); i++) {
        int place = i;
        SqlType type = arguments.get(i);
        if ((type.kind() == TypeKind.UNKNOWN) != literals
            || (literals && kept.stream().noneMatch(each -> each.parameter(place).equals(text)))) {
          continue;
        }
        List<Signature> fitting =
            kept.stream()
                .filter(each ->
                    type.equals(SqlType.REFCURSOR)
                        ? each.parameter(place).equals(cursor)
                            || each.parameter(place) instanceof Signature.Polymorphic
                        : !each.parameter(place).equals(cursor))
                .toList();
        kept = fitting.stream().anyMatch(each -> each.accepts(arguments)) ? fitting : kept;
      }
    }
    return kept;
  }

  public static SqlException ambiguous(String name, List<SqlType> arguments) {
    return Functions.unresolvedFunction(name, arguments, true);
  }

  /** What a declared type comes to in a call whose parameters get these arguments. */
  public static SqlType concrete(
      Declared wanted, List<Declared> parameters, List<SqlType> arguments) {
    if (wanted.type() != null) {
      return wanted.type();
    }
    // The two families of polymorphic types are resolved apart.
    List<Integer> kin =
        IntStream.range(0, parameters.size())
            .filter(i -> isCompatible(parameters.get(i)) == isCompatible(wanted))
            .boxed()
            .toList();
    Signature family = signature(kin.stream().map(parameters::get).toList(), wanted);
    List<SqlType> given = kin.stream().map(arguments::get).toList();
    if (!family.accepts(given)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH, "arguments declared \"anyelement\" are not all alike");
    }
    return family.instantiate(given).result();
  }

  private static boolean isCompatible(Declared type) {
    return type.pseudo() == PseudoType.ANYCOMPATIBLE
        || type.pseudo() == PseudoType.ANYCOMPATIBLEARRAY;
  }

  private static Signature signature(List<Declared> parameters, Declared result) {
    return new Signature(
        "", parameters.stream().map(Declared::slot).toList(), false, result.slot());
  }
}
