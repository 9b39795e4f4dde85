package turntable.proxy.drift;

import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.DriftReport;
import turntable.controlapi.TableName;
import turntable.controlapi.TableNames;
import turntable.metadata.Entries;
import turntable.proxy.dispatch.statement.Statement;
import turntable.rewrite.Rewriter;
import turntable.sql.SqlException;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;

/**
 * What a shape is known by in any build. Its key is the hash of a plan, which another build may
 * bind or lay out differently. A false likeness only keeps one more shape on engine A.
 *
 * @param sent the words that the client sent, without its tables' names
 * @param rewritten engine B's text without the numbers of its aliases, if it has one
 * @param columns the names in each table that still exists
 */
record Likeness(
    List<String> sent,
    @Nullable String rewritten,
    String zone,
    boolean writes,
    List<Set<String>> columns) {
  private static final Pattern WORD = Pattern.compile("\\w+|[^\\s.\"]");
  private static final Pattern NUMBER_OF_ALIAS = Pattern.compile("(?<=\\b[a-z])\\d+\\b");

  private static final Pattern COLUMN = Pattern.compile("(?<=\\b[a-z]\\.)(\\w+|`[^`]+`)");

  static Likeness of(DriftReport report, Entries entries) {
    return new Likeness(
        without(
            tablesOf(report, entries).values().stream()
                .map(table -> table.schema() + " " + table.name()),
            report.textA()),
        withoutNumbers(report.textB()),
        report.zone(),
        report.writes(),
        Arrays.stream(report.tableIds())
            .mapToObj(entries::byId)
            .filter(Objects::nonNull)
            .map(table -> columnsOf(table.table()))
            .toList());
  }

  static Likeness of(Statement statement, ZoneId zone) {
    List<Relation> relations = statement.bound().relations();
    String rewritten;
    try {
      rewritten = withoutNumbers(Findings.textOf(Rewriter.rewrite(statement.shipped(), zone)));
    } catch (SqlException _) {
      rewritten = null;
    }
    return new Likeness(
        without(
            relations.stream().map(table -> table.schema() + " " + table.name()),
            Shapes.kept(statement.text())),
        rewritten,
        zone.getId(),
        statement.target() != null,
        relations.stream()
            .map(Relation::definition)
            .filter(Definition.Table.class::isInstance)
            .map(table -> columnsOf((Definition.Table) table))
            .toList());
  }

  static Map<Long, TableName> tablesOf(DriftReport report, Entries entries) {
    TableNames names = report.names();
    return (names == null ? new Naming(entries).ofAll(report.tableIds()) : names).byId();
  }

  Likeness rewrittenAs(Likeness other) {
    return new Likeness(sent, other.rewritten, zone, writes, columns);
  }

  /** Whether {@code other} may have the shape of this, which was reported. */
  boolean covers(Likeness other) {
    boolean sameText =
        (sent.equals(other.sent) && zone.equals(other.zone))
            || (rewritten != null && rewritten.equals(other.rewritten));
    return sameText && fitsTablesOf(other);
  }

  /** A wider test, for a report whose text this build cannot bind: the same columns are read. */
  boolean resembles(Likeness other) {
    if (rewritten == null || other.rewritten == null || !fitsTablesOf(other)) {
      return false;
    }
    Set<String> read = columnsIn(rewritten);
    boolean same = read.equals(columnsIn(other.rewritten));
    // With the reported tables gone, one name such as "id" would keep every table off B.
    return columns.isEmpty()
        ? same && read.size() > 1
        : same || (Shapes.isCut(rewritten) && Shapes.isCut(other.rewritten));
  }

  private static Set<String> columnsIn(String rewritten) {
    return COLUMN.matcher(rewritten).results().map(MatchResult::group).collect(Collectors.toSet());
  }

  private boolean fitsTablesOf(Likeness other) {
    return writes == other.writes && columns.stream().allMatch(other::hasTableLike);
  }

  /** The reported table may have gained or lost columns since. */
  private boolean hasTableLike(Set<String> table) {
    return columns.stream().anyMatch(own -> own.containsAll(table) || table.containsAll(own));
  }

  private static Set<String> columnsOf(Definition.Table table) {
    return table.columns().stream().map(column -> column.name()).collect(Collectors.toSet());
  }

  private static String withoutNumbers(String rewritten) {
    return NUMBER_OF_ALIAS.matcher(rewritten).replaceAll("");
  }

  private static List<String> without(Stream<String> names, String text) {
    Set<String> left = names.flatMap(Likeness::words).collect(Collectors.toSet());
    return words(text).filter(word -> !left.contains(word)).toList();
  }

  private static Stream<String> words(String text) {
    return WORD.matcher(text.toLowerCase(Locale.ROOT)).results().map(MatchResult::group);
  }
}
