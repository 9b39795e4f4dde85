package turntable.system.operations;

import org.junit.jupiter.api.Test;
import turntable.system.ToleratesPauses;

@ToleratesPauses
class HardenedSourceTest extends SubscriptionFixture {
  @Test
  void followingNeedsNoRightToSeeOrEndSessions() throws Exception {
    onBoth("CREATE TABLE t (id int PRIMARY KEY)");
    run(
        source,
        "INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR ALL TABLES",
        "CREATE ROLE feeder LOGIN REPLICATION PASSWORD 'feeder'; GRANT SELECT ON t TO feeder",
        "REVOKE SELECT ON pg_stat_activity FROM PUBLIC",
        "REVOKE EXECUTE ON FUNCTION pg_terminate_backend FROM PUBLIC");
    run(
        cluster,
        "CREATE SUBSCRIPTION s CONNECTION '%s dbname=postgres user=feeder password=feeder' PUBLICATION p"
            .formatted(connection()));
    await(cluster, "SELECT count(*) FROM t", "1");
  }
}
