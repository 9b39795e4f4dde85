package turntable.proxy.ddl;

import java.util.Set;
import turntable.sql.syntax.SchemaChange;

/** The order in which the parts of one ALTER TABLE take effect, however they are written. */
enum Pass {
  DROPS,
  TYPES,
  /** A USING expression still sees a column that its statement drops. */
  DROPS_AFTER_TYPES,
  NEW_COLUMNS,
  NOT_NULLS,
  ADOPTED_INDEXES,
  KEYS,
  DEFAULTS_AND_CHECKS,
  OTHERS;

  /** {@code converted} names the columns that the statement's USING expressions read. */
  static Pass of(SchemaChange.Alteration alteration, Set<String> converted) {
    return switch (alteration) {
      case SchemaChange.DropColumn drop ->
          converted.contains(drop.column()) ? DROPS_AFTER_TYPES : DROPS;
      case SchemaChange.DropConstraint _,
          SchemaChange.DropIdentity _,
          SchemaChange.DropExpression _ ->
          DROPS;
      case SchemaChange.SetType _ -> TYPES;
      case SchemaChange.AddColumn _ -> NEW_COLUMNS;
      case SchemaChange.SetNotNull set -> set.notNull() ? NOT_NULLS : DROPS;
      case SchemaChange.SetDefault set -> set.value() == null ? DROPS : DEFAULTS_AND_CHECKS;
      case SchemaChange.AdoptIndex _ -> ADOPTED_INDEXES;
      case SchemaChange.AddConstraint add ->
          add.constraint() instanceof SchemaChange.KeyConstraint ? KEYS : DEFAULTS_AND_CHECKS;
      case SchemaChange.AddIdentity _ -> DEFAULTS_AND_CHECKS;
      default -> OTHERS;
    };
  }
}
