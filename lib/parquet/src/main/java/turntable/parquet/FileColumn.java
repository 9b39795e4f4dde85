package turntable.parquet;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import turntable.sql.SqlException;

/**
 * A node of a file's schema, with each of the format's ways to write a list or a map made into one.
 *
 * @param defined the least definition level at which it is not NULL; a list or a map has entries
 *     above that
 * @param depth how many lists and maps it is in, which is its highest repetition level
 * @param chunk a leaf's place in each row group
 * @param children a struct's fields, a list's element, or a map's key and perhaps its value
 */
record FileColumn(
    SchemaElement element,
    Form form,
    int defined,
    int depth,
    int chunk,
    List<FileColumn> children) {
  enum Form {
    LEAF,
    STRUCT,
    LIST,
    MAP,
    /** Such as a variant, or a group without fields. */
    UNKNOWN
  }

  /** Far more than data has, and few enough for any thread's stack. */
  private static final int MAX_NESTING = 100;

  String name() {
    return requireNonNull(element.getName());
  }

  Stream<FileColumn> leaves() {
    return form == Form.LEAF ? Stream.of(this) : children.stream().flatMap(FileColumn::leaves);
  }

  static List<FileColumn> allOf(FileMetaData footer) {
    Parser parser = new Parser(requireNonNull(footer.getSchema()).iterator());
    return parser.node(0).children().stream().map(top -> column(top, 0, 0)).toList();
  }

  private record Node(SchemaElement element, int chunk, List<Node> children) {
    boolean is(FieldRepetitionType repetition) {
      return element.getRepetition_type() == repetition;
    }
  }

  /** The schema is a tree in depth-first order, and each leaf has a chunk. */
  private static final class Parser {
    private final Iterator<SchemaElement> elements;
    private int chunks;

    Parser(Iterator<SchemaElement> elements) {
      this.elements = elements;
    }

    Node node(int nesting) {
      if (nesting > MAX_NESTING) {
        throw SqlException.unsupported("a Parquet schema over " + MAX_NESTING + " levels deep");
      }
      SchemaElement element = elements.next();
      List<Node> children = new ArrayList<>();
      while (children.size() < element.getNum_children()) {
        children.add(node(nesting + 1));
      }
      boolean leaf = nesting > 0 && children.isEmpty() && element.isSetType();
      return new Node(element, leaf ? chunks++ : -1, children);
    }
  }

  /** A repeated field that no list or map explains is a list of itself. */
  private static FileColumn column(Node node, int defined, int depth) {
    return node.is(FieldRepetitionType.REPEATED)
        ? new FileColumn(
            node.element(),
            Form.LIST,
            defined,
            depth,
            -1,
            List.of(value(node, defined + 1, depth + 1)))
        : value(node, node.is(FieldRepetitionType.OPTIONAL) ? defined + 1 : defined, depth);
  }

  private static FileColumn value(Node node, int defined, int depth) {
    Form form = formOf(node);
    List<FileColumn> children =
        switch (form) {
          case LEAF, UNKNOWN -> List.of();
          case STRUCT -> columns(node, defined, depth);
          case MAP -> columns(node.children().getFirst(), defined + 1, depth + 1);
          case LIST ->
              isItsOwnElement(node.children().getFirst(), node)
                  ? List.of(value(node.children().getFirst(), defined + 1, depth + 1))
                  : columns(node.children().getFirst(), defined + 1, depth + 1);
        };
    return new FileColumn(node.element(), form, defined, depth, node.chunk(), children);
  }

  private static List<FileColumn> columns(Node group, int defined, int depth) {
    return group.children().stream().map(child -> column(child, defined, depth)).toList();
  }

  private static Form formOf(Node node) {
    if (node.children().isEmpty()) {
      return node.chunk() < 0 ? Form.UNKNOWN : Form.LEAF;
    }
    SchemaElement element = node.element();
    ConvertedType mark = element.getConverted_type();
    LogicalType logical = element.getLogicalType();
    Node inner = node.children().getFirst();
    boolean wraps = node.children().size() == 1 && inner.is(FieldRepetitionType.REPEATED);
    if (mark == ConvertedType.LIST || (logical != null && logical.isSetLIST())) {
      return wraps ? Form.LIST : Form.UNKNOWN;
    }
    if (mark == ConvertedType.MAP
        || mark == ConvertedType.MAP_KEY_VALUE
        || (logical != null && logical.isSetMAP())) {
      int parts = inner.children().size();
      return wraps && (parts == 1 || parts == 2) ? Form.MAP : Form.UNKNOWN;
    }
    return mark == null && logical == null ? Form.STRUCT : Form.UNKNOWN;
  }

  /** The format's rules for the lists of early writers, which have two levels and not three. */
  private static boolean isItsOwnElement(Node repeated, Node list) {
    String name = requireNonNull(repeated.element().getName());
    return repeated.children().size() != 1
        || repeated.children().getFirst().is(FieldRepetitionType.REPEATED)
        || name.equals("array")
        || name.equals(list.element().getName() + "_tuple");
  }
}
