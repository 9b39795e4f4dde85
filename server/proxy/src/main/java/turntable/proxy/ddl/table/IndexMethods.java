package turntable.proxy.ddl.table;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.metadata.InstalledExtension;
import turntable.proxy.ddl.option.StorageOptions;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.IndexShape;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * Which indexes each access method accepts. Most methods build nothing here, but a dump must
 * restore.
 */
final class IndexMethods {
  private static final Set<String> METHODS =
      Set.of(IndexShape.BTREE, "hash", "gin", "gist", "spgist", "brin");
  private static final Set<TypeKind> TEXTS = Set.of(TypeKind.TEXT, TypeKind.VARCHAR);

  private IndexMethods() {}

  static void check(IndexShape shape, boolean unique) {
    String method = shape.method();
    if (!METHODS.contains(method)) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "access method \"" + method + "\" does not exist");
    }
    StorageOptions.check(shape);
    if (method.equals(IndexShape.BTREE)) {
      return;
    }
    refuseIf(unique, method, "unique indexes");
    refuseIf(!shape.included().isEmpty() && !method.endsWith("gist"), method, "included columns");
    refuseIf(
        shape.keys().size() > 1 && Set.of("hash", "spgist").contains(method),
        method,
        "multicolumn indexes");
    refuseIf(
        shape.keys().stream().anyMatch(key -> key.descending() || key.nullsFirst()),
        method,
        "sorting options");
  }

  /** The extension whose operator class a key has, if any. */
  static @Nullable String extensionFor(String method, IndexShape.Key key, SqlType type) {
    if (!Set.of("gin", "gist").contains(method) || type.array()) {
      return null;
    }
    if (key.operatorClass() != null) {
      return key.operatorClass().equals(method + IndexShape.TRIGRAMS) && TEXTS.contains(type.kind())
          ? "pg_trgm"
          : null;
    }
    return type.kind() == TypeKind.JSON || type.kind() == TypeKind.JSONB ? null : "btree_" + method;
  }

  static void checkKey(String method, IndexShape.Key key, SqlType type, Entries entries) {
    if (key.collation() != null && Types.category(type.element()) != 'S') {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "collations are not supported by type " + Types.displayName(type));
    }
    String extension = extensionFor(method, key, type);
    if (extension != null && InstalledExtension.named(extension, entries).isPresent()) {
      return;
    }
    String operatorClass = key.operatorClass();
    if (extension != null && operatorClass != null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "operator class \"%s\" does not exist for access method \"%s\""
              .formatted(operatorClass, method));
    }
    if (operatorClass == null && !hasDefaultClass(method, type)) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "data type "
              + Types.displayName(type.unmodified())
              + " has no default operator class for access method \""
              + method
              + "\"");
    }
    if (operatorClass != null && !fits(operatorClass, method, type)) {
      throw SqlException.unsupported(
          "operator class \""
              + operatorClass
              + "\" of "
              + method
              + " for type "
              + Types.displayName(type.unmodified()));
    }
  }

  private static boolean hasDefaultClass(String method, SqlType type) {
    return switch (method) {
      case "gin" -> type.array() || type.kind() == TypeKind.JSONB;
      case "gist" -> false;
      case "spgist" -> !type.array() && TEXTS.contains(type.kind());
      case "brin" ->
          !type.array()
              && !Set.of(TypeKind.BOOL, TypeKind.JSON, TypeKind.JSONB).contains(type.kind());
      default -> type.array() || type.kind() != TypeKind.JSON;
    };
  }

  private static boolean fits(String operatorClass, String method, SqlType type) {
    boolean compares = method.equals(IndexShape.BTREE) || method.equals("hash");
    String own =
        type.array() ? "array" : TEXTS.contains(type.kind()) ? "text" : Types.catalogName(type);
    return switch (operatorClass) {
      case "text_pattern_ops", "varchar_pattern_ops", "varchar_ops" ->
          compares && own.equals("text");
      case "bpchar_pattern_ops" -> compares && (own.equals("bpchar") || own.equals("text"));
      case "jsonb_path_ops" -> method.equals("gin") && own.equals("jsonb");
      default ->
          hasDefaultClass(method, type)
              && operatorClass.equals(own + (method.equals("brin") ? "_minmax_ops" : "_ops"));
    };
  }

  private static void refuseIf(boolean asked, String method, String feature) {
    if (asked) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "access method \"" + method + "\" does not support " + feature);
    }
  }
}
