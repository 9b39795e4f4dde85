package turntable.catalog.api;

/**
 * Who may commit to a table. Work computed under an epoch before {@code trustedSince} never
 * commits.
 */
public record Route(Engine engine, long epoch, long trustedSince) {}
