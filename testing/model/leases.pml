/*
 * A sequence is leased to a table's writer, which then draws without a trip to the log. See journal/decisions/leased-sequences.md.
 *
 * Two clients draw: at either of two writers, as around a flip; or by way of the log, as nextval elsewhere and a second table do.
 * A draw is a statement's or a piece's. A flip may reject a piece, a statement may fail and give its value back, and setval may move
 * the sequence on, as ALTER does. A writer may crash, and one that is only slow may be taken for dead. Every wish for a lease, grant,
 * return and giving back may come late, and twice.
 * Define a NO_... name to take one rule out.
 */
#define BLOCK 2
#define MAX_LEASES 2
#define MAX_RESERVED 7
#define DRAWS 3
#define NOBODY 9

/* The log. No value above `reserved` has been drawn. Only a lease that is taken by force ends the lineage. */
byte reserved, leaseNumber, leaseHolder = NOBODY, leaseStart, lineage, turn;

/* What each writer believes. It goes by a new name after a crash. `dead` has the values that it may yet take back. */
typedef Lease { byte name, number, lineage, turn, last, limit, dead; bool drawing };
Lease held[2];

/* The log's latest word of a lease, and the last return and giving back that were sent to it. */
byte grantNumber, grantHolder = NOBODY, grantStart, grantLimit, grantLineage, grantTurn;
byte returnedNumber, returnedLast, unusedValue, unusedTurn;

/* Each client's value while it is undecided, and the writer that knows of it. */
byte ticket[2], ticketAt[2] = NOBODY;

/* What clients have been told. Each of `flipped`, `failed` and `spoilt` happens once at most. */
byte highest, given, begun, ended;
bool flipped, failed, spoilt;

#define OTHER (1 - _pid)
#define UNDECIDED(w) (ticketAt[0] == w || ticketAt[1] == w)

inline tell(value) {
  assert((given & 1 << value) == 0); /* no value is given twice */
  assert(value > floor);             /* a draw that starts after another has ended gets a larger value */
  given = given | 1 << value;
  highest = (value > highest -> value : highest);
  ended++;
  /* A gap needs a failure, or a failed statement. */
  assert(ended < DRAWS || failed || spoilt || given == (2 << highest) - 2)
}

inline drawAt(w) {
#ifndef NO_NAMING_IN_FORWARD
  (asked == 0 || asked == held[w].number) &&
#endif
#ifdef NO_LOGGING_AHEAD
  held[w].drawing && held[w].last < MAX_RESERVED && held[w].dead == 0 ->
#elif defined(NO_PAUSING)
  held[w].drawing && held[w].last < held[w].limit ->
#else
  held[w].drawing && held[w].last < held[w].limit && held[w].dead == 0 ->
#endif
  held[w].dead = 0; held[w].last++;
  ticket[_pid] = held[w].last; ticketAt[_pid] = w; under = held[w].lineage + 1; ownTurn = held[w].turn
}

/* Nobody has seen the value. It is taken back once nothing else lies on top of it. */
inline drop() {
  if
#ifndef NO_REWINDING
  :: ticketAt[_pid] != NOBODY ->
    at = ticketAt[_pid]; held[at].dead = held[at].dead | 1 << ticket[_pid];
    do
    :: held[at].dead & 1 << held[at].last -> held[at].dead = held[at].dead & ~(1 << held[at].last); held[at].last--
    :: else -> break
    od;
    held[at].dead = (ticketAt[OTHER] == at -> held[at].dead : 0); at = 0
#endif
  :: else
  fi
}

#define BEHIND_UNDECIDED (ticketAt[_pid] != NOBODY && ticketAt[OTHER] == ticketAt[_pid] && ticket[OTHER] < ticket[_pid])
#define BEHIND_DEAD (ticketAt[_pid] != NOBODY && (held[ticketAt[_pid] % 2].dead & (1 << ticket[_pid]) - 1) != 0)

active [2] proctype client() {
  byte floor, value, under, confirmed, asked, ownTurn, at;
  bool again;
end:
  do
  :: atomic {
      /* The statement arrives, or gets the row lock that it has waited for. */
      again || begun < DRAWS -> begun = (again -> begun : begun + 1); again = false; floor = highest
    }
end_waiting:
    if
    :: atomic {
#ifndef NO_RECALL
        leaseHolder == NOBODY &&
#endif
        reserved < MAX_RESERVED ->
        reserved++; tell(reserved); floor = 0;
        if
        :: skip
        :: turn == 0 -> turn++ /* setval, to the value that would have come next */
        fi
      }
    :: if
      /* The log says who has the lease, and the draw is sent on to that writer. */
      :: d_step { leaseHolder != NOBODY -> asked = leaseNumber }
      /* The read point is asked for beside the write, so either may come first. A commit comes last. */
#ifndef NO_FRESH_POINT
      :: confirmed = lineage + 1
#else
      :: confirmed = 1
#endif
      :: skip
      fi;
end_drawing:
      if
      :: d_step { drawAt(0) }
      :: d_step { drawAt(1) }
      fi;
      atomic {
        /* A piece need not wait behind one of its own chain, since the log decides them in order and rejects them together. */
#ifndef NO_WAITING_IN_LINE
        !BEHIND_UNDECIDED ->
#endif
        if
        :: BEHIND_DEAD -> drop(); again = true
        :: !BEHIND_DEAD && !flipped && confirmed == 0 && asked == 0 -> flipped = true; drop(); again = true
        :: !BEHIND_DEAD && !spoilt -> spoilt = true; unusedValue = ticket[_pid]; unusedTurn = ownTurn; ended++
        :: !BEHIND_DEAD -> value = ticket[_pid]
        fi;
        at = ticketAt[_pid];
        if
        :: at != NOBODY && ticketAt[OTHER] != at -> held[at].dead = 0
        :: else
        fi;
        ticket[_pid] = 0; ticketAt[_pid] = NOBODY; ownTurn = 0; at = 0
      }
      atomic {
        confirmed = (asked != 0 -> under : (confirmed == 0 -> lineage + 1 : confirmed));
        if
        :: value == 0
#ifdef NO_LINEAGE
        :: value != 0 && leaseHolder == NOBODY -> assert(failed) /* as if the very lease had to be held */
#endif
#ifndef NO_CONFIRMING
        :: value != 0 && confirmed > under -> assert(failed); ended++ /* no statement runs again without a fault */
#endif
        :: else -> tell(value)
        fi;
        value = 0; under = 0; confirmed = 0; asked = 0; floor = 0
      }
    fi
  od
}

inline logSteps(w) {
  /* A wish is granted if the sequence is free, and reserves more if that writer has it. */
  (leaseHolder == NOBODY && leaseNumber < MAX_LEASES && leaseNumber >= w || leaseHolder == held[w].name) &&
    reserved + BLOCK <= MAX_RESERVED ->
  if
  :: leaseHolder == NOBODY -> leaseNumber++; leaseHolder = held[w].name; leaseStart = reserved
  :: else
  fi;
  reserved = reserved + BLOCK;
  grantNumber = leaseNumber; grantHolder = leaseHolder; grantStart = leaseStart; grantLimit = reserved;
  grantLineage = lineage; grantTurn = turn
}

inline writerSteps(w) {
  if
#ifdef NO_NAMING_THE_HOLDER
  :: grantNumber > held[w].number ->
#elif defined(NO_TAKING_UP_ONCE)
  :: grantHolder == held[w].name && !held[w].drawing ->
#else
  :: grantHolder == held[w].name && grantNumber > held[w].number ->
#endif
    held[w].number = grantNumber; held[w].lineage = grantLineage; held[w].turn = grantTurn;
    held[w].last = grantStart; held[w].limit = grantLimit; held[w].drawing = true; held[w].dead = 0;
    ticketAt[0] = (ticketAt[0] == w -> NOBODY : ticketAt[0]); ticketAt[1] = (ticketAt[1] == w -> NOBODY : ticketAt[1])
#ifdef NO_NAMING_IN_EXTENSION
  :: held[w].drawing && grantLimit > held[w].limit ->
#else
  :: held[w].drawing && grantLimit > held[w].limit && grantNumber == held[w].number ->
#endif
    held[w].limit = grantLimit
  /* It gives the lease back for setval, ALTER or a giving back, when its table has flipped, and when it is idle. */
#ifdef NO_SETTLING
  :: held[w].number > returnedNumber ->
#else
  :: held[w].number > returnedNumber && !UNDECIDED(w) ->
#endif
    returnedNumber = held[w].number;
#ifdef NO_RETURNING_THE_REST
    returnedLast = held[w].limit;
#else
    returnedLast = held[w].last;
#endif
#ifndef NO_STOPPING
    held[w].drawing = false; held[w].last = 0; held[w].limit = 0; held[w].lineage = 0; held[w].turn = 0
#endif
  :: !failed && held[w].number != 0 ->
    failed = true;
#ifndef NO_FORGETTING
    held[w].name = held[w].name + 2;
#endif
    held[w].number = 0; held[w].drawing = false; held[w].last = 0; held[w].limit = 0; held[w].dead = 0;
    held[w].lineage = 0; held[w].turn = 0;
    ticketAt[0] = (ticketAt[0] == w -> NOBODY : ticketAt[0]); ticketAt[1] = (ticketAt[1] == w -> NOBODY : ticketAt[1])
  fi
}

active proctype cluster() {
  held[1].name = 1;
end:
  do
  :: d_step { logSteps(0) }
  :: d_step { logSteps(1) }
  :: atomic { writerSteps(0) }
  :: atomic { writerSteps(1) }
  :: d_step {
#ifdef NO_NAMING_IN_RETURN
      returnedNumber != 0 && leaseHolder != NOBODY ->
#else
      returnedNumber == leaseNumber && leaseHolder != NOBODY ->
#endif
      leaseHolder = NOBODY; reserved = returnedLast; leaseStart = 0
    }
  :: d_step {
#ifndef NO_TURNS
      unusedTurn == turn &&
#endif
      leaseHolder == NOBODY && unusedValue != 0 && unusedValue == reserved ->
      reserved--; turn++
    }
  /* The holder does not answer. All its values count as drawn. */
  :: d_step {
      leaseHolder != NOBODY && (!failed || leaseHolder != held[leaseHolder % 2].name) ->
      failed = true; leaseHolder = NOBODY; lineage++;
#ifdef NO_SKIPPING
      reserved = leaseStart;
#endif
      leaseStart = 0
    }
  od
}
