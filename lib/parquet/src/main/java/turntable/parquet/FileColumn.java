package turntable.parquet;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;

/**
 * A column at the top of a file's schema. {@code position} is that of its first chunk in each row
 * group.
 */
record FileColumn(SchemaElement element, int position) {
  String name() {
    return requireNonNull(element.getName());
  }

  boolean isNested() {
    return element.getNum_children() > 0
        || !element.isSetType()
        || element.getRepetition_type() == FieldRepetitionType.REPEATED;
  }

  /** The schema is a tree in depth-first order, and each leaf has a chunk. */
  static List<FileColumn> allOf(FileMetaData footer) {
    List<FileColumn> columns = new ArrayList<>();
    Iterator<SchemaElement> elements = requireNonNull(footer.getSchema()).iterator();
    int leaves = 0;
    for (int left = elements.next().getNum_children(); left > 0; left--) {
      SchemaElement top = elements.next();
      columns.add(new FileColumn(top, leaves));
      leaves += top.getNum_children() > 0 ? 0 : 1;
      for (long below = top.getNum_children(); below > 0; below--) {
        int children = Math.max(0, elements.next().getNum_children());
        below += children;
        leaves += children > 0 ? 0 : 1;
      }
    }
    return columns;
  }
}
