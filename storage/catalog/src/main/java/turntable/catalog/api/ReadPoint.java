package turntable.catalog.api;

import java.util.Map;

/**
 * A log position that a majority confirmed after the request was made.
 *
 * @param definitionsAt the position of the newest change to any entry
 * @param tables the requested tables that exist; it may hold others too
 */
public record ReadPoint(long position, long definitionsAt, Map<Long, TableHead> tables) {}
