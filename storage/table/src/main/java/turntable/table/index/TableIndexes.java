package turntable.table.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.kernel.IndexOffer;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.RowExpression;
import turntable.sql.memory.Effort;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.NamedZones;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Partition;
import turntable.sql.schema.StoredTree;
import turntable.sql.type.NamedType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Zones;
import turntable.table.format.Schema;
import turntable.table.format.Values;
import turntable.table.layer.Layer;
import turntable.table.layer.Run;

/** The indexes of a definition: one for each unique key, and then the declared ones. */
public final class TableIndexes {
  /** Makes one index in each of its stored forms. */
  private interface Form {
    TableIndex of(String mark, List<KeyPart> parts, @Nullable TableIndex older);
  }

  private static final Logger LOG = LoggerFactory.getLogger(TableIndexes.class);

  /**
   * Disowns the files of earlier releases, in which some functions had other values, and an index
   * over a domain could hold the wrong columns.
   */
  private static final String RECOMPUTED = "domain";

  /** Marks the form whose hashes tell long numbers apart. */
  private static final String REHASHED = "H";

  /** The cluster version from which every node reads that form. */
  private static final int REHASHED_SINCE = 7;

  private final List<TableIndex> all = new ArrayList<>();

  /** Those of {@link #all} that reads may use. The others only enforce unique keys. */
  private final List<TableIndex> serving = new ArrayList<>();

  private final Map<Object, TableIndex> byUniqueKey = new HashMap<>();
  private final List<Expr> computed = new ArrayList<>();
  private final List<Schema.Field> fields;
  private final IndexOffer offer;

  /** {@code fields} are the columns, the row id and the stamp. */
  public TableIndexes(Definition.Table table, List<Schema.Field> fields, int[] keyFields) {
    this.fields = fields;
    List<Column> primaryKey = Arrays.stream(keyFields).mapToObj(this::column).toList();
    for (Definition.Key key : table.uniqueKeys()) {
      Definition.Index index =
          table.indexes().stream()
              .filter(other ->
                  !other.included().isEmpty() && other.including(List.of()).equals(key.index()))
              .findFirst()
              .orElse(key.index());
      byUniqueKey.put(identity(key), addUnique(index, table, primaryKey));
    }
    for (Definition.Index index : table.indexes()) {
      try {
        add(index, false, table, primaryKey);
      } catch (SqlException e) {
        Effort.rethrowIfStopped(e);
        // A statement that changes a column does so in several steps, between which this may be so.
        // Earlier releases also stored indexes that are not immutable.
        LOG.debug("An index does not fit its table, and is left out: {}", e.getMessage());
      }
    }
    offer = offerOf(serving);
  }

  private Column column(int field) {
    return new Column(field, "", fields.get(field).type());
  }

  /**
   * An older key whose text is now refused holds no row, so that its table can be read and the key
   * dropped. The binder lets no row be stored meanwhile.
   */
  private TableIndex addUnique(
      Definition.Index index, Definition.Table table, List<Column> primaryKey) {
    if (RowExpression.refusalOf(index, table) == null) {
      return add(index, true, table, primaryKey);
    }
    Definition.IndexPart nothing =
        new Definition.IndexPart(0, StoredTree.of(Partition.truth(true)), false, false);
    TableIndex empty =
        add(
            new Definition.Index(
                Collections.nCopies(index.parts().size(), nothing),
                StoredTree.of(Partition.truth(false))),
            true,
            table,
            primaryKey);
    serving.remove(empty);
    return empty;
  }

  private TableIndex add(
      Definition.Index declared, boolean unique, Definition.Table table, List<Column> primaryKey) {
    StringBuilder meaning = new StringBuilder(describe(primaryKey));
    List<KeyPart> parts = new ArrayList<>();
    List<Expr> values = new ArrayList<>();
    for (Definition.IndexPart part : declared.parts()) {
      StoredTree tree = part.expression();
      Expr value =
          tree != null
              ? RowExpression.overPlaces(tree, false, table)
              : new Expr.Reference(column(placeOf(part.columnId())));
      int field = value instanceof Expr.Reference(var column) ? column.id() : fieldOf(value);
      boolean neverNull = field < table.columns().size() && table.columns().get(field).notNull();
      parts.add(
          new KeyPart(
              field,
              neverNull ? -1 : fieldOf(new Expr.IsNull(value)),
              value.type(),
              part.descending(),
              part.nullsFirst()));
      values.add(value);
      meaning
          .append(part.descending() ? "D" : "A")
          .append(part.nullsFirst() ? "F" : "L")
          .append(describe(tree, value));
    }
    StoredTree where = declared.where();
    Expr condition = where == null ? null : RowExpression.overPlaces(where, true, table);
    if (condition != null) {
      meaning.append("W").append(describe(where, condition));
    }
    List<Column> included =
        IntStream.range(0, table.columns().size())
            .filter(field -> declared.included().contains(fields.get(field).name()))
            .mapToObj(this::column)
            .toList();
    if (!included.isEmpty()) {
      meaning.append("I").append(describe(included));
    }
    boolean fixed =
        Stream.concat(values.stream(), Stream.ofNullable(condition))
            .allMatch(RowExpression::isFixed);
    if (!fixed && !unique) {
      throw new SqlException(SqlState.INVALID_OBJECT_DEFINITION, "it is not immutable");
    }
    if (!fixed) {
      meaning.append("L").append(labelsOf(table));
    }
    List<KeyPart> rehashed = parts.stream().map(KeyPart::rehashed).toList();
    TableIndex known = find(digest(meaning + (rehashed.equals(parts) ? "" : REHASHED)));
    if (known != null) {
      return known;
    }
    Form form =
        (mark, keyParts, older) ->
            new TableIndex(
                declared,
                digest(meaning + mark),
                unique,
                keyParts,
                values,
                condition,
                condition == null ? -1 : fieldOf(condition),
                primaryKey,
                included,
                older);
    TableIndex first = form.of("", parts, null);
    all.add(rehashed.equals(parts) ? first : form.of(REHASHED, rehashed, first));
    if (fixed) {
      serving.add(all.getLast());
    }
    return all.getLast();
  }

  private static List<NamedType.Label> labelsOf(Definition.Table table) {
    return table.columns().stream()
        .flatMap(column -> column.type().declared().stream())
        .flatMap(type ->
            type instanceof NamedType.Enumeration known ? known.labels().stream() : Stream.empty())
        .toList();
  }

  private int placeOf(int columnId) {
    return IntStream.range(0, fields.size())
        .filter(field -> fields.get(field).id() == columnId)
        .findFirst()
        .orElseThrow(() ->
            new SqlException(SqlState.UNDEFINED_COLUMN, "column " + columnId + " does not exist"));
  }

  private int fieldOf(Expr value) {
    if (!computed.contains(value)) {
      computed.add(value);
    }
    return fields.size() + computed.indexOf(value);
  }

  /**
   * An earlier release stored text, which so goes with the ids of its columns and the ranks of its
   * enum values. Any expression goes with the rules of its time zones and the host's maths.
   */
  private String describe(@Nullable StoredTree tree, Expr value) {
    String text = tree == null ? null : tree.toString();
    return (text == null ? "" : text.length() + ":" + text)
        + describe(Exprs.freeColumns(value))
        + ranksIn(value)
        + Zones.fingerprint(NamedZones.in(value))
        + HostMaths.fingerprint(value)
        + (Exprs.freeColumns(value).stream().allMatch(this::hasStoredType)
                && !Exprs.any(value, Expr.Call.class::isInstance)
            ? ""
            : RECOMPUTED);
  }

  private boolean hasStoredType(Column column) {
    return column.equals(column(column.id()));
  }

  private static String ranksIn(Expr value) {
    return value instanceof Expr.Constant constant && constant.type().kind() == TypeKind.ENUM
        ? constant.value() + ";"
        : Exprs.children(value).stream().map(TableIndexes::ranksIn).collect(Collectors.joining());
  }

  private String describe(Collection<Column> columns) {
    StringJoiner all = new StringJoiner(",", "(", ")");
    for (Column column : columns) {
      // A column that was added and rolled back may return with its id and another default.
      Schema.Field field = fields.get(column.id());
      String missing =
          HexFormat.of().formatHex(Values.toBytes(new Object[] {field.missingValue()}));
      all.add(
          field.id()
              + " "
              + field.type().kind().name()
              + " "
              + field.type().typmod()
              + " "
              + field.type().array()
              + " "
              + missing);
    }
    return all.toString();
  }

  private static long digest(String text) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)))
          .getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  private IndexOffer offerOf(List<TableIndex> usable) {
    if (usable.isEmpty()) {
      return IndexOffer.NONE;
    }
    List<IndexOffer.Index> offered =
        usable.stream()
            .map(index ->
                new IndexOffer.Index(
                    index.parts().stream().map(KeyPart::field).toList(),
                    index.unique(),
                    index.conditionField() >= 0))
            .toList();
    // The numbers of the computed fields follow from all the indexes, and from the columns' places.
    String numbering =
        all.stream()
                .map(index ->
                    index.fingerprint() + " " + index.conditionField() + " " + index.parts())
                .toList()
            + " "
            + fields.stream().map(Schema.Field::id).toList();
    return new IndexOffer(
        offered, List.copyOf(computed), fields.size(), digest(numbering + offered));
  }

  public boolean isEmpty() {
    return all.isEmpty();
  }

  /** Whether a unique key may depend on the rules of one of these time zones. */
  public boolean hasUniqueKeyIn(Set<String> zones) {
    return byUniqueKey.values().stream()
        .flatMap(index -> index.expressions().stream())
        .flatMap(NamedZones::in)
        .map(Zones::name)
        .anyMatch(zones::contains);
  }

  List<TableIndex> all() {
    return all;
  }

  List<TableIndex> serving() {
    return serving;
  }

  /** An index in either of its forms. */
  @Nullable TableIndex find(long fingerprint) {
    return all.stream()
        .flatMap(index -> Stream.concat(Stream.of(index), Stream.ofNullable(index.olderForm())))
        .filter(index -> index.fingerprint() == fingerprint)
        .findAny()
        .orElse(null);
  }

  /** Whether an index that a run stores is one of these, in the form that readers take. */
  boolean isRead(Run.Index stored, Run run) {
    return all.stream().anyMatch(index -> index.formIn(run).fingerprint() == stored.fingerprint());
  }

  public TableIndex of(Definition.Key uniqueKey) {
    return requireNonNull(byUniqueKey.get(identity(uniqueKey)));
  }

  /** Tables that share these indexes name their keys differently. */
  private static Object identity(Definition.Key key) {
    return key.computed() != null ? key.computed() : key.columnIds();
  }

  /** Those that a run should store and does not, in the forms that this version allows. */
  List<TableIndex> lackingIn(Run run, int clusterVersion) {
    return all.stream()
        .filter(index -> isDue(index, List.of(run), clusterVersion))
        .map(index ->
            clusterVersion >= REHASHED_SINCE ? index : requireNonNullElse(index.olderForm(), index))
        .toList();
  }

  /** Whether an index is to be built for these layers, or built again in its newer form. */
  public boolean areDue(List<? extends Layer> layers, int clusterVersion) {
    for (TableIndex index : all) {
      if (isDue(index, layers, clusterVersion)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isDue(TableIndex index, List<? extends Layer> layers, int clusterVersion) {
    return !isBuilt(index, layers) || (clusterVersion >= REHASHED_SINCE && index.isOlderIn(layers));
  }

  /** Whether a run stores the indexes that it should, and no others. */
  public boolean fit(Run run, int clusterVersion) {
    return !areDue(List.of(run), clusterVersion)
        && run.indexes().stream().allMatch(stored -> isRead(stored, run));
  }

  public boolean areBuilt(List<? extends Layer> layers) {
    for (TableIndex index : all) {
      if (!isBuilt(index, layers)) {
        return false;
      }
    }
    return true;
  }

  static boolean isBuilt(TableIndex index, List<? extends Layer> layers) {
    for (Layer layer : layers) {
      if (layer instanceof Run run
          && run.needsStoredIndexes()
          && run.index(index.formIn(run).fingerprint()) == null) {
        return false;
      }
    }
    return true;
  }

  /** Those that can be used on these layers. */
  public IndexOffer offer(List<Layer> layers) {
    return areBuilt(layers)
        ? offer
        : offerOf(serving.stream().filter(index -> isBuilt(index, layers)).toList());
  }
}
