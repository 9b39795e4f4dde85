package turntable.sql.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.net.codec.Since;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * A function, a procedure or an aggregate. It names its types by oid, so that a change to one
 * leaves it alone.
 *
 * @param result the type of one value or row; record if it has several outputs
 * @param settings each as {@code name=value}
 * @param parsed set if its body is no string; {@code body} is then empty
 */
public record Routine(
    boolean procedure,
    Language language,
    List<Parameter> parameters,
    long result,
    boolean returnsSet,
    Traits traits,
    List<String> settings,
    String body,
    @Since(8) @Nullable Parsed parsed,
    @Since(9) @Nullable Aggregate aggregate) {
  private static final char BEFORE_SLOT = '\0';

  public enum Language {
    SQL,
    PLPGSQL,
    /** A function of an {@link Extension}, which the engines compute as they do a built-in one. */
    C,
    /** That of an {@link Aggregate}, which has no body. */
    INTERNAL
  }

  public enum Volatility {
    IMMUTABLE,
    STABLE,
    VOLATILE
  }

  /** The last four only guide PostgreSQL's planner, and are kept for the catalogs. */
  public record Traits(
      Volatility volatility,
      boolean strict,
      boolean securityDefiner,
      boolean leakproof,
      String parallel,
      double cost,
      double rows) {
    public static Traits usual(boolean returnsSet) {
      return new Traits(
          Volatility.VOLATILE, false, false, false, "unsafe", 100, returnsSet ? 1000 : 0);
    }
  }

  public enum Mode {
    IN,
    OUT,
    INOUT,
    VARIADIC,
    TABLE;

    public boolean isInput() {
      return this != OUT && this != TABLE;
    }

    public boolean isOutput() {
      return this != IN && this != VARIADIC;
    }
  }

  /** The query of RETURN or of BEGIN ATOMIC. It names the inputs as the columns of its own row. */
  public record Parsed(Definition.View view, boolean atomic) {}

  /**
   * How an aggregate comes to its result. Each function is held as a call without arguments.
   *
   * @param state the oid of the type that passes from row to row
   * @param initial the text of the state before the first row
   */
  public record Aggregate(
      long state, @Nullable String initial, StoredTree transition, @Nullable StoredTree finish) {}

  /** {@code name} is empty if it has none. */
  public record Parameter(String name, Mode mode, long type, @Nullable StoredTree defaultValue) {}

  public Routine(
      boolean procedure,
      Language language,
      List<Parameter> parameters,
      long result,
      boolean returnsSet,
      Traits traits,
      List<String> settings,
      String body,
      @Nullable Parsed parsed) {
    this(procedure, language, parameters, result, returnsSet, traits, settings, body, parsed, null);
  }

  /**
   * The name of an entry among its schema's relations. The routines of one name fill the slots from
   * zero up, so they are found, and a plan learns of a new one, by plain look-ups of names.
   */
  public static String slotName(String name, int slot) {
    return name + BEFORE_SLOT + slot;
  }

  /** For a namespace that finds routines by the names of their slots. */
  public static List<Relation> inSlots(Namespace namespace, String schema, String name) {
    List<Relation> found = new ArrayList<>(0);
    for (Relation next; (next = namespace.find(schema, slotName(name, found.size()))) != null; ) {
      found.add(next);
    }
    return found;
  }

  public static Routine of(Relation entry) {
    return ((Definition.Callable) entry.definition()).routine();
  }

  public static boolean isSlotName(String name) {
    return name.indexOf(BEFORE_SLOT) > 0;
  }

  public static String nameIn(String slotName) {
    return slotName.substring(0, slotName.indexOf(BEFORE_SLOT));
  }

  public static SqlException notForAggregate(String name) {
    return new SqlException(SqlState.WRONG_OBJECT_TYPE, '"' + name + "\" is an aggregate function");
  }

  public List<Parameter> inputs() {
    return parameters.stream().filter(each -> each.mode().isInput()).toList();
  }

  public List<Parameter> outputs() {
    return parameters.stream().filter(each -> each.mode().isOutput()).toList();
  }

  /** What tells it from the others of its name. */
  public List<Long> signature() {
    return inputs().stream().map(Parameter::type).toList();
  }

  public Stream<Long> types() {
    return Stream.concat(parameters.stream().map(Parameter::type), Stream.of(result));
  }

  public Stream<StoredTree> defaults() {
    return parameters.stream().flatMap(each -> Stream.ofNullable(each.defaultValue()));
  }

  /** Its defaults, or the functions of an aggregate. */
  public Stream<StoredTree> expressions() {
    return aggregate == null
        ? defaults()
        : Stream.concat(Stream.of(aggregate.transition()), Stream.ofNullable(aggregate.finish()));
  }

  /** False for an aggregate, and for a function of an extension. */
  public boolean hasStatements() {
    return language == Language.SQL || language == Language.PLPGSQL;
  }

  public boolean isVolatile() {
    return traits.volatility() == Volatility.VOLATILE;
  }

  public Routine with(Traits newTraits, List<String> newSettings) {
    return new Routine(
        procedure,
        language,
        parameters,
        result,
        returnsSet,
        newTraits,
        newSettings,
        body,
        parsed,
        aggregate);
  }

  public Routine with(Parsed query) {
    return new Routine(
        procedure,
        language,
        parameters,
        result,
        returnsSet,
        traits,
        settings,
        body,
        query,
        aggregate);
  }

  public Routine withTypes(UnaryOperator<Long> change) {
    return new Routine(
        procedure,
        language,
        parameters.stream()
            .map(each ->
                new Parameter(
                    each.name(), each.mode(), change.apply(each.type()), each.defaultValue()))
            .toList(),
        change.apply(result),
        returnsSet,
        traits,
        settings,
        body,
        parsed,
        aggregate);
  }
}
