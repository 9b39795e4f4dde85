package turntable.proxy.transaction;

import turntable.metadata.Mirror;
import turntable.metadata.Numbers;
import turntable.proxy.dispatch.Dispatcher;

/**
 * What a transaction uses of the cluster: one database's definitions, the engines, new ids, and the
 * state of lakes.
 */
public record ClusterAccess(
    Mirror mirror, Dispatcher dispatcher, Numbers entryIds, StoppedSources sources) {}
