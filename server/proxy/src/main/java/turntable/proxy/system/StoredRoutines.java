package turntable.proxy.system;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.Item;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.RoutineTypes;
import turntable.sql.pack.FixedZone;
import turntable.sql.parse.Identifiers;
import turntable.sql.parse.Parser;
import turntable.sql.schema.Access;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Routine;
import turntable.sql.show.RoutineText;
import turntable.sql.show.Style;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.RoutineChange;
import turntable.sql.type.PseudoType;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.Types;

/** The functions and procedures that users have made, as the catalogs show them. */
record StoredRoutines(Directory directory) {
  static final long CATALOG = 1255;

  Stream<Item> all() {
    return directory.entries().ofKind(Entry.Kind.ROUTINE).filter(this::isShown);
  }

  Optional<Item> find(long oid) {
    return Optional.ofNullable(directory.entries().byId(oid))
        .filter(item -> item.kind() == Entry.Kind.ROUTINE && isShown(item));
  }

  private boolean isShown(Item routine) {
    return directory.entries().isHere(routine) && !directory.session().isWithheld(routine);
  }

  /** Those that a name can mean. */
  Stream<Item> named(QualifiedName name) {
    return all()
        .filter(item -> item.name().equals(name.name()))
        .filter(item ->
            name.schema() == null
                ? isVisible(item)
                : directory.entries().schemaName(item).equals(name.schema()));
  }

  /** The one that a name with types, such as {@code f(int)}, means. */
  Item withSignature(String text) {
    RoutineChange.Target target = Parser.parseRoutineName(text);
    List<Long> types =
        requireNonNull(target.parameters()).stream()
            .map(each -> RoutineTypes.oidOf(each.type(), directory.session().namespace()))
            .toList();
    return named(target.name())
        .filter(item -> item.routine().signature().equals(types))
        .findFirst()
        .orElseThrow(() ->
            BuiltInFunctions.exists(target.name())
                ? SqlException.unsupported("naming a built-in function by its types")
                : new SqlException(
                    SqlState.UNDEFINED_FUNCTION, "function \"" + text + "\" does not exist"));
  }

  boolean isVisible(Item item) {
    return RoutineText.isVisible(
        directory.entries().asRelation(item), directory.session().namespace());
  }

  String qualifiedName(Item item) {
    return directory.entries().sqlName(item);
  }

  /** As regproc shows it. */
  String shortestName(Item item) {
    QualifiedName bare = new QualifiedName(null, item.name(), 0);
    return named(bare).toList().equals(List.of(item)) && !BuiltInFunctions.exists(bare)
        ? Identifiers.quote(item.name())
        : qualifiedName(item);
  }

  RoutineText text(Item item) {
    Namespace names =
        directory.session().namespace().forObjectIn(directory.entries().schemaName(item));
    return new RoutineText(
        item.routine(),
        new Style(Style.Mode.FULL, directory.zone(), names, new RegisteredNames(directory)::shown));
  }

  @Nullable String parsedBody(Item item) {
    return text(item).parsedBody(item.name(), new ViewText(directory)::source);
  }

  /** The rows of pg_proc, in the form of those that are built in. */
  Stream<BuiltIns.Row> rows() {
    return all().map(this::row);
  }

  private BuiltIns.Row row(Item item) {
    Routine routine = item.routine();
    Routine.Traits traits = routine.traits();
    List<Routine.Parameter> all = routine.parameters();
    boolean onlyIn = all.stream().allMatch(each -> each.mode() == Routine.Mode.IN);
    Map<String, Object> row = new LinkedHashMap<>();
    row.put("oid", item.id());
    row.put("proname", item.name());
    row.put("pronamespace", item.parent());
    row.put("proowner", Directory.ownerId(item.access()));
    row.put("prolang", languageId(routine.language()));
    row.put("procost", traits.cost());
    row.put("prorows", traits.rows());
    row.put(
        "provariadic",
        all.stream()
            .filter(each -> each.mode() == Routine.Mode.VARIADIC)
            .mapToLong(each -> elementOf(each.type()))
            .sum());
    row.put("prosupport", 0);
    row.put("prokind", routine.procedure() ? 'p' : 'f');
    row.put("prosecdef", flag(traits.securityDefiner()));
    row.put("proleakproof", flag(traits.leakproof()));
    row.put("proisstrict", flag(traits.strict()));
    row.put("proretset", flag(routine.returnsSet()));
    row.put("provolatile", Texts.lower(traits.volatility().name()).charAt(0));
    row.put("proparallel", traits.parallel().charAt(0));
    row.put("pronargs", routine.inputs().size());
    row.put("pronargdefaults", routine.defaults().count());
    row.put("prorettype", routine.result());
    row.put(
        "proargtypes",
        routine.signature().stream().map(String::valueOf).collect(Collectors.joining(" ")));
    row.put("prosrc", routine.body());
    row.put("public", flag(directory.rights().allows(item, Access.Privilege.EXECUTE)));
    if (routine.parsed() != null) {
      row.put("prosqlbody", routine.parsed().view().query());
    }
    if (!onlyIn) {
      row.put("proallargtypes", array(all.stream().map(Routine.Parameter::type)));
      row.put(
          "proargmodes",
          array(
              all.stream()
                  .map(each ->
                      each.mode() == Routine.Mode.INOUT
                          ? 'b'
                          : Texts.lower(each.mode().name()).charAt(0))));
    }
    if (all.stream().anyMatch(each -> !each.name().isEmpty())) {
      row.put("proargnames", array(all.stream().map(Routine.Parameter::name)));
    }
    if (!routine.settings().isEmpty()) {
      row.put("proconfig", array(routine.settings().stream()));
    }
    if (!item.access()
        .grants()
        .equals(List.of(new Access.Grant(Access.PUBLIC, Access.Privilege.EXECUTE)))) {
      row.put("proacl", array(Grants.items(item.access(), 'f', directory).stream()));
    }
    return new BuiltIns.Row(
        List.copyOf(row.keySet()), row.values().stream().map(Object::toString).toList());
  }

  private long elementOf(long array) {
    PseudoType pseudo = PseudoType.of(array);
    return pseudo == null
        ? RoutineTypes.oidOf(RoutineTypes.resolve(array, directory.session().namespace()).element())
        : (pseudo == PseudoType.ANYARRAY ? PseudoType.ANYELEMENT : PseudoType.ANYCOMPATIBLE).oid();
  }

  private static long languageId(Routine.Language language) {
    return BuiltIns.rows("pg_language")
        .filter(row -> row.text("lanname").equalsIgnoreCase(language.name()))
        .findFirst()
        .orElseThrow()
        .id();
  }

  private static char flag(boolean on) {
    return on ? 't' : 'f';
  }

  private static String array(Stream<?> elements) {
    return Types.codec(SqlType.TEXT.asArray())
        .toText(elements.map(Object::toString).toList(), FixedZone.UTC);
  }
}
