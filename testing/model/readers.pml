/*
 * Readers keep their table locks in their proxies (proxy.dispatch.lock.Readers). See journal/decisions/readers-locks.md.
 *
 * A reader reads a table's value twice, and then commits a booking under it. Readers do not affect each other. Two others take
 * ACCESS EXCLUSIVE, count the bookings, and change the value or give up. The table may flip, its writer may crash, and any
 * proxy may be taken for dead. The locks at the writer are those of locks.pml, so one that is lost commits nothing.
 * Define a NO_... name to take one rule out.
 */
#define UPSETS 2
#define NOBODY 9
#define OWN_MARK marked[_pid - 1]
#define ANY_MARK (marked[0] || marked[1])

/* The catalog. A change also stands for the record that its commit leaves. */
bool marked[2];
byte changes, bookings;

/* The table's writer. */
byte holder = NOBODY;
bool atWriter;

/* The reader's proxy. `asked` says that it has been told of a mark since it last read the catalog. */
bool here, asked, silent;

byte reading;
bool failed;

inline book() {
  assert(changes == read); /* no booking under an old value */
  bookings++
}

active proctype reader() {
  byte read;
  bool sawMark;
  atomic { read = changes; sawMark = ANY_MARK; asked = false } /* the read point */
#ifdef NO_HEEDING_MARKS
  sawMark = false;
#endif
  if
#ifdef NO_REMEMBERING
  :: atomic { !sawMark -> here = true; reading++ }
#else
  :: atomic { !sawMark && !asked -> here = true; reading++ }
#endif
  :: atomic { !ANY_MARK -> here = true; reading++ }; /* another session has brought newer entries */
#ifndef NO_NEW_READ_POINT
    read = changes
#endif
  :: atomic { holder == NOBODY -> atWriter = true; reading++ }; read = changes
  fi;
  atomic { /* another statement */
    if
#ifndef NO_CHECK_BEFORE_ANSWER
    :: changes != read -> assert(failed); goto over
#else
    :: false
#endif
    :: else -> assert(changes == read)
    fi
  }
  atomic { /* the commit, with conditions in place of a lock */
    if
#if defined(NO_CONDITION_ON_MARKS)
    :: here && changes == read -> book(); goto over
#elif defined(NO_CONDITION_ON_COMMITS)
    :: here && !ANY_MARK -> book(); goto over
#else
    :: here && !ANY_MARK && changes == read -> book(); goto over
#endif
    :: else
    fi
  }
  atomic { /* the commit, under a lock that the writer grants anew */
    if
#ifndef NO_SECOND_ATTEMPT
    :: holder == NOBODY && changes == read -> book()
#else
    :: false
#endif
    :: else -> assert(failed) /* no 40001 without a fault */
    fi
  }
over:
  atomic { reading--; here = false; atWriter = false }
}

inline ask() {
  if
  :: d_step {
      asked = true;
      atWriter = atWriter || (here && holder == NOBODY);
      here = false
    }
  :: silent
  fi
}

active [2] proctype exclusive() {
  byte counted;
#ifdef NO_MARKING_FIRST
  ask();
  OWN_MARK = true;
#else
  OWN_MARK = true;
  ask();
#endif
  atomic {
    holder == NOBODY && !atWriter ->
    holder = _pid;
    assert(reading == 0 || failed); /* it passes no reader */
    counted = bookings
  }
  atomic {
    if
#ifdef NO_OWN_MARK_AT_COMMIT
    :: holder == _pid ->
#else
    :: holder == _pid && OWN_MARK ->
#endif
      if
      :: assert(bookings == counted && (reading == 0 || failed)); changes++
      :: skip /* ROLLBACK */
      fi
    :: else -> assert(failed)
    fi;
#ifdef NO_FREEING_FIRST
    OWN_MARK = false
#endif
  }
  holder = (holder == _pid -> NOBODY : holder);
  OWN_MARK = false
}

inline loseLocks() {
  holder = NOBODY; atWriter = false
}

active proctype fate() {
  byte upsets, which;
end:
  do
  :: atomic {
      upsets < UPSETS -> upsets++;
      select (which : 0 .. 1);
      if
      :: failed = true; silent = true; atWriter = false /* a reader's proxy is silent */
      :: failed = true; marked[which] = false                         /* a locker's is, and its mark is taken for stale */
      :: failed = true; loseLocks()                                   /* the writer crashes */
#ifdef NO_HAND_OVER
      :: loseLocks()                                                  /* a flip, which otherwise changes nothing */
#endif
      fi;
      which = 0
    }
  od
}
