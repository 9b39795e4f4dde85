package turntable.proxy.ddl;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.InstalledExtension;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.proxy.ddl.access.Grants;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.table.Drops;
import turntable.proxy.ddl.table.Indexes;
import turntable.proxy.plan.NameContext;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Extension;
import turntable.sql.schema.Routine;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.type.Texts;
import turntable.sql.type.Types;

/**
 * CREATE, DROP and COMMENT for extensions. Their functions are stored routines, so names, rights
 * and dependencies work as for any.
 */
record Extensions(Editor editor) {
  /** Every database has these. */
  private static final Set<String> BUILT_IN = Set.of("plpgsql", "turntable");

  private static final Pattern FUNCTION =
      Pattern.compile(
          "(?<name>\\w+)\\((?<inputs>.*)\\) (?<result>\\w+)(?: (?<volatility>volatile|stable))?(?<lax> lax)?");
  private static final Pattern INPUT = Pattern.compile("(?:(\\w+) )?(\\w+)");

  /** Returns the command tag. */
  String apply(SchemaChange.OfExtensions change) {
    return switch (change) {
      case SchemaChange.CreateExtension create -> {
        create(create);
        yield "CREATE EXTENSION";
      }
      case SchemaChange.DropExtensions drop -> {
        drop.names().stream().distinct().forEach(name -> drop(name, drop));
        yield "DROP EXTENSION";
      }
      case SchemaChange.CommentOnExtension(String name, var text) -> {
        // Older dumps restate the comment on plpgsql.
        if (!BUILT_IN.contains(name)) {
          InstalledExtension found = owned(name).orElseThrow(() -> missing(name));
          put(
              found.schema(),
              name,
              new Extension(
                  found.extension().id(),
                  name,
                  found.extension().owner(),
                  "".equals(text) ? null : text));
        }
        yield "COMMENT";
      }
    };
  }

  private void create(SchemaChange.CreateExtension create) {
    String name = create.name();
    if (BUILT_IN.contains(name) || InstalledExtension.named(name, editor.entries()).isPresent()) {
      editor.skip(
          create.ifNotExists(),
          new SqlException(SqlState.DUPLICATE_OBJECT, "extension \"" + name + "\" already exists"));
      return;
    }
    Extension.Offer offer =
        Extension.OFFERS.stream()
            .filter(each -> each.name().equals(name))
            .findFirst()
            .orElseThrow(() -> SqlException.unsupported("extension \"" + name + '"'));
    if (create.version() != null && !create.version().equals(offer.version())) {
      throw SqlException.unsupported("a version of " + name + " other than " + offer.version());
    }
    Grants.requireCreateOnDatabase(editor);
    if ("pg_catalog".equals(create.schema())) {
      throw SqlException.unsupported("an extension in schema pg_catalog");
    }
    Item schema = editor.schemaFor(new QualifiedName(create.schema(), name, 0), false);
    if (schema.name().startsWith(NameContext.TEMP_PREFIX)) {
      throw SqlException.unsupported("an extension in a temporary schema");
    }
    Extension made =
        new Extension(editor.workspace().newId(), name, editor.rights().roleId(), offer.comment());
    put(schema, name, made);
    long owner = ownerOfMembers();
    offer
        .functions()
        .forEach(function ->
            FUNCTION
                .matcher(function)
                .results()
                .forEach(parts ->
                    new RoutineChanges(editor)
                        .add(schema, parts.group("name"), member(parts, made), owner)));
  }

  /** Others trust an extension's functions, so only an administrator may replace them. */
  private long ownerOfMembers() {
    return editor.rights().administrator()
        ? editor.rights().roleId()
        : Rights.oldestAdministrator(editor.entries());
  }

  private static Routine member(MatchResult parts, Extension extension) {
    return new Routine(
        false,
        Routine.Language.C,
        INPUT
            .matcher(parts.group("inputs"))
            .results()
            .map(input ->
                new Routine.Parameter(
                    Objects.toString(input.group(1), ""),
                    Routine.Mode.IN,
                    oid(input.group(2)),
                    null))
            .toList(),
        oid(parts.group("result")),
        false,
        new Routine.Traits(
            Routine.Volatility.valueOf(
                Texts.upper(Objects.toString(parts.group("volatility"), "immutable"))),
            parts.group("lax") == null,
            false,
            false,
            "safe",
            1,
            0),
        List.of(),
        extension.bodyOf(parts.group("name")),
        null);
  }

  private static long oid(String type) {
    return Types.oid(Types.named(type, List.of()));
  }

  private void drop(String name, SchemaChange.DropExtensions drop) {
    if (BUILT_IN.contains(name)) {
      throw SqlException.unsupported("dropping extension " + name);
    }
    owned(name)
        .ifPresentOrElse(
            found -> {
              Entries entries = editor.entries();
              List<Item> indexes =
                  entries
                      .ofKind(Entry.Kind.INDEX)
                      .filter(entries::isHere)
                      .filter(
                          index -> new Indexes(editor).extensionsOf(index).anyMatch(name::equals))
                      .toList();
              if (!indexes.isEmpty() && !drop.cascade()) {
                throw new SqlException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot drop extension " + name + " because other objects depend on it");
              }
              Drops.dropAll(
                  Stream.concat(
                          indexes.stream(),
                          entries
                              .ofKind(Entry.Kind.ROUTINE)
                              .filter(routine ->
                                  entries.isHere(routine)
                                      && found.extension().has(routine.routine())))
                      .toList(),
                  drop.cascade(),
                  editor);
              put(found.schema(), name, null);
            },
            () -> editor.skip(drop.ifExists(), missing(name)));
  }

  private Optional<InstalledExtension> owned(String name) {
    Optional<InstalledExtension> found = InstalledExtension.named(name, editor.entries());
    if (found.isPresent() && !editor.rights().actsAs(found.get().extension().owner())) {
      throw Rights.denied("must be owner of extension " + name);
    }
    return found;
  }

  private void put(Item in, String name, @Nullable Extension next) {
    Item item = editor.get(in.id());
    StoredObject.Schema schema = (StoredObject.Schema) item.object();
    editor.replace(
        item,
        schema.withExtensions(
            Stream.concat(
                    schema.extensions().stream().filter(each -> !each.name().equals(name)),
                    Stream.ofNullable(next))
                .toList()));
  }

  private static SqlException missing(String name) {
    return new SqlException(SqlState.UNDEFINED_OBJECT, "extension \"" + name + "\" does not exist");
  }
}
