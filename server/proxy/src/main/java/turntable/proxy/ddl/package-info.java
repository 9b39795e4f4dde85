/**
 * Statements that change the catalog's entries: schemas, relations, roles and rights. They only
 * stage changes in the session's transaction. The catalog refuses the commit if an entry that they
 * relied on has changed meanwhile.
 */
@NullMarked
package turntable.proxy.ddl;

import org.jspecify.annotations.NullMarked;
