package turntable.proxy.system;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import turntable.sql.bind.Gaps;
import turntable.sql.bind.ViewNames;
import turntable.sql.parse.Identifiers;
import turntable.sql.parse.Parser;
import turntable.sql.parse.QueryEdits;
import turntable.sql.schema.Definition.Dependency;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Spelling;
import turntable.sql.type.Texts;

/**
 * A view's query as it was written, with the present names of its tables. Once any of those has
 * changed, aliases give them the names that the text knows, and stars are written out. A column
 * that was added gets a name that the text does not have, so that it captures none.
 */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
final class WrittenQuery {
  /** {@code written} has the names of the columns that the text knows, by id. */
  private record Read(Dependency then, RelationInfo now, Map<Integer, String> written) {
    boolean keepsColumns() {
      return now.columns().stream()
          .collect(Collectors.toMap(TableColumn::id, TableColumn::name))
          .equals(written);
    }

    boolean isUnchanged() {
      return keepsColumns()
          && now.name().equals(then.name())
          && now.schema().name().equals(then.schema());
    }
  }

  private final String query;
  private final Directory directory;
  private final ViewNames names;
  private final Map<FromItem.Named, Read> reads = new LinkedHashMap<>();
  private final Set<String> commonNames = new HashSet<>();
  private final Set<Object> inAliasedJoins = new HashSet<>();
  private int freshNames;

  WrittenQuery(RelationInfo view, ViewText stored) {
    query = stored.view().query();
    directory = stored.directory();
    names = ViewNames.of(view.asView(), directory.session().namespace());
    List<Object> parts = Spelling.parts(Parser.parseStatement(query));
    for (Object part : parts) {
      if (part instanceof Query.CommonTable table) {
        commonNames.add(table.name());
      } else if (part instanceof FromItem.Joined join && join.alias() != null) {
        noteSides(join);
      }
    }
    for (Object part : parts) {
      if (part instanceof FromItem.Named table
          && (table.name().schema() != null
              || !commonNames.contains(table.name().name())
              || names.isTable(table.name().position()))
          && stored.dependency(table.name()) instanceof Dependency then
          && directory.relation(then.id()) instanceof RelationInfo now) {
        reads.put(table, new Read(then, now, stored.writtenNames(then, now)));
      }
    }
  }

  private void noteSides(FromItem item) {
    if (item instanceof FromItem.Joined join) {
      noteSides(join.left());
      noteSides(join.right());
    } else if (item instanceof FromItem.Named) {
      inAliasedJoins.add(item);
    }
  }

  String text() {
    QueryEdits edits = new QueryEdits(query);
    if (reads.values().stream().allMatch(Read::isUnchanged)) {
      reads.forEach((table, read) -> {
        if (!read.now().equals(directory.resolve(table.name().schema(), table.name().name()))) {
          edits.table(table.name().position(), nameOf(read), null);
        }
      });
    } else {
      reads.forEach((table, read) -> alias(table, read, edits));
      names.spellOut(edits, this::aliasOf);
    }
    return edits.text();
  }

  private String nameOf(Read read) {
    return commonNames.contains(read.now().name())
        ? read.now().qualifiedName()
        : directory.shortestName(read.now());
  }

  private void alias(FromItem.Named table, Read read, QueryEdits edits) {
    FromItem.Alias alias =
        table.alias() != null
            ? table.alias()
            : new FromItem.Alias(aliasOf(read.then().schema(), read.then().name()), List.of());
    List<String> stated =
        Gaps.ofRelation(read.written().keySet(), read.now().columns()).skip(alias.columns());
    // A join's alias names columns by their places, and its whole row has all of them.
    boolean hides =
        inAliasedJoins.contains(table)
            && read.now().columns().stream()
                .anyMatch(column -> !read.written().containsKey(column.id()));
    List<String> own = new ArrayList<>();
    List<String> shown = new ArrayList<>();
    for (TableColumn column : read.now().columns()) {
      String written = read.written().get(column.id());
      if (written != null || !hides) {
        own.add(column.name());
        shown.add(
            shown.size() < stated.size()
                ? stated.get(shown.size())
                : written != null ? written : freshName());
      }
    }
    edits.table(
        table.name().position(),
        hides ? "(SELECT " + list(own) + " FROM " + nameOf(read) + ")" : nameOf(read),
        Identifiers.quote(alias.name()) + (shown.equals(own) ? "" : "(" + list(shown) + ")"));
  }

  /** Its old name, unless the text tells it from another of that name by its schema. */
  private String aliasOf(String schema, String name) {
    List<Dependency> alike =
        reads.values().stream()
            .map(Read::then)
            .filter(then -> then.name().equals(name))
            .distinct()
            .toList();
    return alike.size() > 1 || names.isNamedWithSchema(name)
        ? alike.stream()
            .filter(then -> then.schema().equals(schema))
            .findFirst()
            .map(then -> unused("table_" + then.id()))
            .orElse(name)
        : name;
  }

  private String freshName() {
    return unused("added_" + ++freshNames);
  }

  /** The text may know a name only by a star or a natural join. */
  private String unused(String name) {
    return Texts.lower(query).contains(name)
            || reads.values().stream().anyMatch(read -> read.written().containsValue(name))
        ? unused(name + "_")
        : name;
  }

  private static String list(List<String> names) {
    return names.stream().map(Identifiers::quote).collect(Collectors.joining(", "));
  }
}
