/*
 * A sequence is leased to a table's writer, which then draws without a trip to the log. See journal/decisions/leased-sequences.md.
 *
 * Two clients draw twice each: through either of two writers, as around a flip, or at the log, as nextval elsewhere does.
 * A flip may fence a commit that has drawn. A writer may crash, and one that is only slow may be taken for dead. Its returns and its
 * wishes for more may reach the log late, and twice.
 * Define a NO_... name to take one rule out.
 */
#define CLIENTS 2
#define DRAWS 2
#define BLOCK 2
#define MAX_LEASES 3
#define UPSETS 1
#define NOBODY 9

/* The log. No value above `reserved` has been drawn. Only a lease that is taken by force ends the lineage. */
byte reserved, leaseNumber, leaseHolder = NOBODY, lineage, leaseStart;

/* What each writer believes. It holds no lease if the number is zero. */
typedef Lease { byte number, lineage, last, limit };
Lease held[2];

/* The writer that knows of a client's draw for a commit that is not yet decided. */
byte pendingAt[CLIENTS] = NOBODY;
bool flipped;

/* The last return and the last wish for more that were sent to the log. */
byte returnedNumber, returnedLast, extendedNumber, extendedTo;

/* What clients have been told. */
byte highest, drawn;
int given;
bool failed, overtaken;

inline forget(writer) {
  held[writer].number = 0; held[writer].lineage = 0; held[writer].last = 0; held[writer].limit = 0;
  pendingAt[0] = (pendingAt[0] == writer -> NOBODY : pendingAt[0]); pendingAt[1] = (pendingAt[1] == writer -> NOBODY : pendingAt[1])
}

inline tell(value, floor) {
  assert((given & 1 << value) == 0); /* no value is given twice */
  assert(value > floor);             /* a draw that starts after another has ended gets a larger value */
  given = given | 1 << value;
  highest = (value > highest -> value : highest)
}

inline count(value) {
  drawn++;
  assert(failed || overtaken || value == drawn) /* a gap needs a failure, or a fenced draw that another has followed */
}

inline drawAt(writer) {
#ifdef NO_LOGGING_AHEAD
  held[writer].number != 0 ->
#else
  held[writer].last < held[writer].limit ->
#endif
  held[writer].last++; value = held[writer].last; under = held[writer].lineage + 1; count(value);
  pendingAt[_pid] = (confirmed == 0 -> writer : NOBODY)
}

/* Nobody has seen the value, and the work runs again as the client's next draw. */
inline fence() {
  !flipped && confirmed == 0 ->
  flipped = true; overtaken = !failed && value != drawn; drawn--;
#ifndef NO_REWINDING
  if
  :: pendingAt[_pid] != NOBODY && held[pendingAt[_pid] % 2].last == value -> held[pendingAt[_pid]].last--
  :: else
  fi
#endif
}

active [CLIENTS] proctype client() {
  byte draws, floor, value, under, confirmed;
end:
  do
  :: atomic {
      /* The statement arrives, or gets the row lock that it has waited for. */
      draws < DRAWS -> draws++; floor = highest
    }
    if
    :: atomic {
#ifndef NO_RECALL
        leaseHolder == NOBODY ->
#endif
        reserved++; count(reserved); tell(reserved, floor); floor = 0
      }
    :: /* The read point is asked for beside the write, so either may come first. A lone write's commit comes last. */
      if
#ifndef NO_FRESH_POINT
      :: confirmed = lineage + 1;
#else
      :: confirmed = 1;
#endif
end_waiting:
        if
        :: d_step { drawAt(0) }
        :: d_step { drawAt(1) }
        fi
      :: d_step { drawAt(0) }
      :: d_step { drawAt(1) }
      fi;
      atomic {
        if
        :: fence()
        :: confirmed = (confirmed == 0 -> lineage + 1 : confirmed);
          if
#if defined(NO_LINEAGE)
          :: leaseHolder == NOBODY -> assert(failed) /* as if the commit asked for the very lease */
#endif
#ifndef NO_CONFIRMING
          :: confirmed != under -> assert(failed) /* no statement runs again without a fault */
#endif
          :: else -> tell(value, floor)
          fi
        fi;
        value = 0; under = 0; confirmed = 0; floor = 0; pendingAt[_pid] = NOBODY
      }
    fi
  od
}

inline writerSteps(writer) {
  if
  /* The two writers are alike, so the first lease goes to the first. */
  :: leaseHolder == NOBODY && leaseNumber < MAX_LEASES && held[writer].number == 0 && leaseNumber >= writer ->
    leaseNumber++; leaseHolder = writer; leaseStart = reserved;
    held[writer].number = leaseNumber; held[writer].lineage = lineage;
    held[writer].last = reserved; reserved = reserved + BLOCK; held[writer].limit = reserved
  /* It gives the lease back when another user asks, or when its table has flipped. */
#ifdef NO_SETTLING
  :: held[writer].number > returnedNumber ->
#else
  :: held[writer].number > returnedNumber && pendingAt[0] != writer && pendingAt[1] != writer ->
#endif
    returnedNumber = held[writer].number;
#ifdef NO_RETURNING_THE_REST
    returnedLast = held[writer].limit;
#else
    returnedLast = held[writer].last;
#endif
#ifndef NO_STOPPING
    forget(writer)
#endif
  :: held[writer].number != 0 && held[writer].last == held[writer].limit ->
    extendedNumber = held[writer].number; extendedTo = held[writer].limit + BLOCK
  :: upsets < UPSETS && held[writer].number != 0 ->
    upsets++; failed = true;
#ifdef NO_FORGETTING
    /* The log still names this node, which takes the lease up again. */
    held[writer].last = leaseStart
#else
    forget(writer)
#endif
  fi
}

inline extend(writer) {
  if
  :: held[writer].number == extendedNumber -> held[writer].limit = extendedTo
  :: else
  fi
}

active proctype cluster() {
  byte upsets;
end:
  do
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
#ifdef NO_NAMING_IN_EXTENSION
      extendedNumber != 0 ->
#else
      extendedNumber == leaseNumber && leaseHolder != NOBODY ->
#endif
      reserved = (extendedTo > reserved -> extendedTo : reserved); extend(0); extend(1)
    }
  /* The holder does not answer a recall. All its values count as drawn. */
  :: d_step {
      leaseHolder != NOBODY && (upsets < UPSETS || held[leaseHolder].number != leaseNumber && failed) ->
      upsets = UPSETS; failed = true; leaseHolder = NOBODY; lineage++;
#ifdef NO_SKIPPING
      reserved = leaseStart;
#endif
      leaseStart = 0
    }
  od
}
