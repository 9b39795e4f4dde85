package turntable.proxy.session;

/** The database that a session is connected to. */
record Database(long id, String name) {}
