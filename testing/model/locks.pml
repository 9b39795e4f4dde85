/*
 * One lock that guards no row, through flips, crashes and silent proxies.
 *
 * Two transactions each take the lock, read a counter elsewhere, and commit the counter plus one. A writer may crash, or
 * take the lock from a holder that it thinks is dead. A flip hands the lock and the tenure to a new writer, and a crashed
 * writer's stand-in may run beside a writer that is not dead after all. Define a NO_... name to take one rule out.
 */
#define WORKS 2
#define UPSETS 3
#define NOBODY 9

/* The catalog: the last commit's tenure and position, and the position of the last one under another tenure. */
byte position = 1, lastTenure, lastAt, otherAt, counter;
#define otherAfter(tenure, since) ((tenure == lastTenure -> otherAt : lastAt) > since)

/* Two writers. A tenure of zero grants nothing. */
byte tenure[2] = { 1, 0 };
byte holder[2] = NOBODY;
byte newTenure = 2;
bool failed;

byte inside;

inline anyWriter(w) {
  if
  :: tenure[0] != 0 && holder[0] == NOBODY -> w = 0
  :: tenure[1] != 0 && holder[1] == NOBODY -> w = 1
  fi
}

active [WORKS] proctype transaction() {
  byte w, own, since, read;
end:
  atomic {
    anyWriter(w);
    holder[w] = _pid; own = tenure[w]; since = position;
    inside++;
    assert(inside == 1 || failed) /* a planned flip loses no lock */
  }
  read = counter;
  do
  :: atomic { /* another statement, at a read point */
      w = 0;
      if
#ifndef NO_CHECK_BEFORE_ANSWER
      :: otherAfter(own, since) -> break
#else
      :: false
#endif
      :: else -> since = position; assert(counter == read)
      fi
    }
  :: atomic { /* the lock is granted again */
      anyWriter(w);
      holder[w] = _pid
    }
    atomic { /* and only then is the history looked at */
      if
#ifndef NO_VALIDATION
      :: otherAfter(own, since) -> break
#endif
      :: holder[w] != _pid -> break
      :: else -> own = tenure[w]; since = position
      fi
    }
  :: atomic { /* the commit */
      w = 0;
      if
#ifndef NO_TRACE
      :: otherAfter(own, since)
#else
      :: false
#endif
      :: else ->
        assert(counter == read); /* no lost update */
        counter = read + 1;
        position++;
        otherAt = (own == lastTenure -> otherAt : lastAt);
        lastTenure = own; lastAt = position
      fi;
      break
    }
  od;
  atomic {
    inside--;
    holder[0] = (holder[0] == _pid -> NOBODY : holder[0]);
    holder[1] = (holder[1] == _pid -> NOBODY : holder[1])
  }
}

active proctype upsets() {
  byte n, w;
  do
  :: atomic {
      n < UPSETS -> n++;
      select(w : 0 .. 1);
      if
      :: tenure[w] != 0 && tenure[1 - w] == 0 -> /* a flip */
        tenure[1 - w] = tenure[w];
#ifndef NO_HAND_OVER
        holder[1 - w] = holder[w];
#endif
#ifndef NO_RETIRING
        tenure[w] = 0; holder[w] = NOBODY
#endif
      :: tenure[w] != 0 -> /* the holder's proxy is silent */
        failed = true; holder[w] = NOBODY;
#ifndef NO_END_OF_TENURE
        tenure[w] = newTenure; newTenure++
#endif
      :: /* a restart, or a stand-in */
        failed = true; holder[w] = NOBODY; tenure[w] = newTenure; newTenure++
      fi
    }
  :: break
  od
}
