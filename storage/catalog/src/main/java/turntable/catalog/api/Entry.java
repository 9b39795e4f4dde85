package turntable.catalog.api;

import turntable.net.codec.Since;

/**
 * A named thing in the catalog. An entry of the kind TABLE also has a route, versions and contents,
 * all under its id.
 *
 * @param definedAt the position of the commit that last put it; ignored in a change
 */
public record Entry(Name name, long id, Kind kind, long definedAt, byte[] definition) {
  public static final String TEMPORARY_PREFIX = "pg_temp_";
  public static final Name FIRST_DATABASE = new Name(Space.SETTING, 0, "database");

  /**
   * The parent of the records that mark a relation as wanted in ACCESS EXCLUSIVE mode. It is no
   * entry, so a mark does not keep its relation from being dropped.
   */
  public static long marksOf(long relationId) {
    return -relationId;
  }

  /** Whether it holds the rights, default rights and event triggers of a database. */
  public boolean describesDatabase() {
    return kind == Kind.DATABASE || name.equals(FIRST_DATABASE);
  }

  /** Whether a read of the past sees it, or a part of it, as it was. */
  public boolean hasPast() {
    return kind.isDefinition() || describesDatabase();
  }

  public boolean isTemporarySchema() {
    return kind == Kind.SCHEMA && name.name().startsWith(TEMPORARY_PREFIX);
  }

  public enum Kind {
    SCHEMA,
    TABLE,
    VIEW,
    SEQUENCE,
    INDEX,
    ROLE,
    SETTING,
    RECORD,
    /** A foreign key. */
    CONSTRAINT,
    /** An enum or a domain. */
    TYPE,
    /** One besides the cluster's first, which has no entry. It is the parent of its schemas. */
    DATABASE,
    /** A function or a procedure. */
    @Since(4)
    ROUTINE;

    /** Whether it is part of a database's schemas, rather than of the cluster. */
    public boolean isDefinition() {
      return this != ROLE && this != SETTING && this != RECORD && this != DATABASE;
    }
  }

  /**
   * Entries in one space and parent have different names. A relation's parent is its schema's id;
   * otherwise 0 is usual.
   */
  public record Name(Space space, long parent, String name) {}

  /** RECORD is for the cluster's own notes, such as migration state and drift verdicts. */
  public enum Space {
    SCHEMA,
    RELATION,
    ROLE,
    SETTING,
    RECORD,
    DATABASE
  }
}
