/*
 * A busy row passes from one transaction to the next, on the word of the catalog's leader or of the proxy.
 *
 * Each transaction locks a row of its own in a quiet table, waits for the busy row, is told its value, and commits.
 * The quiet table's writer may fail, and a rival then changes those rows. An answer must not tell of a commit that came
 * after such a loss. Define a NO_... name to take one rule out.
 */
#define WORKS 3
#define UPSETS 2
#define NOBODY 9

/* The catalog: the quiet table's history of tenures as in locks.pml, and the busy row. */
byte position = 1, lastTenure, lastAt, otherAt, counter;
#define lastOther(own) (own == lastTenure -> otherAt : lastAt)

byte tenure = 1;
byte own[WORKS], lostAt[WORKS];

/* The busy row's writer: its lock, its head, and what the last commit that it heard of has shown. */
byte holder = NOBODY, value, headAt, shownTenure, shownSince, shownAt;

/* Each transaction's word of its commit, and how many copies are on their way. */
byte copies[WORKS], wrote[WORKS], unbroken[WORKS], committedAt[WORKS];

inline log(under) {
  position++;
  otherAt = lastOther(under);
  lastTenure = under; lastAt = position
}

active [WORKS] proctype transaction() {
  byte since, toldOf;
  bool shown;
  atomic { own[_pid] = tenure; since = position; unbroken[_pid] = since }
end:
  atomic { /* the grant, and its reply */
    holder == NOBODY -> holder = _pid; wrote[_pid] = value + 1; toldOf = headAt;
    shown = (true
#ifndef NO_SAME_TENURE
      && shownTenure == own[_pid]
#endif
#ifndef NO_OVERLAP
      && shownSince <= since
#endif
#ifndef NO_COVERING
      && shownAt >= headAt
#endif
    )
  }
  atomic {
    if
    :: shown
    :: !shown && lastOther(own[_pid]) > since -> goto abort
    :: else -> since = position; unbroken[_pid] = lastOther(own[_pid])
    fi;
    assert(lostAt[_pid] == 0 || lostAt[_pid] > toldOf);
    shown = false; toldOf = 0
  }
  if
  :: atomic { /* another statement, at a read point */
      lastOther(own[_pid]) <= since -> since = position; unbroken[_pid] = lastOther(own[_pid])
    }
  :: skip
  fi;
  atomic {
    if
    :: lastOther(own[_pid]) > since ->
#ifdef NO_OUTCOME
      committedAt[_pid] = position; copies[_pid]++;
#endif
      goto abort
    :: else
    fi;
    assert(wrote[_pid] == counter + 1); /* it read what was committed, and all of that */
    counter++;
    log(own[_pid]);
    committedAt[_pid] = position;
    if
    :: copies[_pid]++ /* the leader's notice */
    :: skip
    fi
  }
  copies[_pid]++; /* the proxy's word */
  goto over;
abort:
  holder = NOBODY;
over:
  skip
}

active proctype writer() {
  byte t;
end:
  do
  :: atomic {
      if
      :: copies[0] > 0 -> t = 0
      :: copies[1] > 0 -> t = 1
      :: copies[2] > 0 -> t = 2
      fi;
      copies[t]--;
      if
#ifndef NO_NAMING
      :: holder != t
      :: holder == t ->
#else
      ::
#endif
        value = wrote[t]; headAt = (committedAt[t] > headAt -> committedAt[t] : headAt);
        shownTenure = own[t]; shownSince = unbroken[t]; shownAt = committedAt[t];
        holder = NOBODY
      fi;
      t = 0
    }
  od
}

active proctype upsets() {
  byte n, t;
  do
  :: atomic {
      n < UPSETS -> n++;
      if
      :: /* a rival takes all the rows, at a stand-in beside the writer or at its successor */
        log(1 + n);
        if
        :: tenure = 1 + n
        :: skip
        fi;
        for (t : 0 .. WORKS - 1) {
          lostAt[t] = (own[t] != 0 && lostAt[t] == 0 -> position : lostAt[t])
        }
      :: position++; headAt = position /* a lone write to another row of the busy table */
      :: shownTenure = 0; shownSince = 0; shownAt = 0 /* a flip hands the lock over, but not what was shown */
      fi
    }
  :: break
  od
}
