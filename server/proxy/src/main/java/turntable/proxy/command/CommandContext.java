package turntable.proxy.command;

import turntable.proxy.cursor.Portals;
import turntable.proxy.execution.Executor;
import turntable.proxy.planning.Planning;
import turntable.proxy.planning.PreparedStatements;
import turntable.proxy.routine.RoutineRunner;
import turntable.proxy.session.Session;

/** What one session's commands work with. */
record CommandContext(
    Session session,
    Planning planning,
    Executor executor,
    PreparedStatements statements,
    Portals portals,
    RoutineRunner routines) {}
