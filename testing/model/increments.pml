/*
 * Increments that share one row, whose value must stay within 0 and MAX.
 *
 * Each transaction reserves headroom at the writer, and gets a seal: the row at the writer's version, and its amount. It
 * sends that to the catalog without asking the writer again, and the catalog adds the amount to the newest value. Or it
 * rolls back, or first reads the row, for which it must have it alone. One more sets the value outright. The writer hears
 * of commits late, and may crash once and forget all locks and reservations. The catalog may forget the row's total.
 * Define a NO_... name to take one rule out.
 */
#ifndef WORKS
#define WORKS 2
#endif
#define MAX 3
#define NOBODY 9

/* The catalog. locks.pml shows how it knows of a rival's commit. */
short value = 1, expected = 1, total;
byte version, foreignAt, totalAt, writtenAt, floor;
bool rivalled[WORKS + 1];
byte tenures[WORKS + 1];
byte i;

/* The writer. */
short seen = 1, down, up;
byte seenAt, sharers, sealers, applier = NOBODY, tenure;
bool exclusive;

inline commit(own, newValue) {
  value = newValue;
  version++;
  foreignAt = (own != tenure -> version : foreignAt);
  for (i : 0 .. WORKS) { rivalled[i] = rivalled[i] || tenures[i] != own }
  i = 0;
  assert(value == expected);        /* none is lost */
  assert(0 <= value && value <= MAX) /* the constraint holds */
}

inline catchUp() { seen = value; seenAt = version }

inline reserve() {
  sharers++;
  down = down + (amount < 0 -> amount : 0);
  up = up + (amount > 0 -> amount : 0);
  tenures[_pid] = tenure
}

/* After a crash its locks are granted again, or it is refused. */
inline reclaim() {
  if
  :: tenures[_pid] == tenure
  :: else ->
    if
#ifndef NO_RECLAIM_ALONE
    :: sharers > 0 -> goto over
#endif
    :: rivalled[_pid] || exclusive -> goto over
    :: else -> catchUp(); reserve()
    fi
  fi
}

active [WORKS] proctype increment() {
  short amount, image;
  byte base;
  bool sealed, sealing;
  select(amount : 0 .. 3);
  amount = (amount < 2 -> amount - 2 : amount - 1);
end:
  atomic {
#ifdef NO_HEADROOM
    !exclusive && seen + amount >= 0 && seen + amount <= MAX ->
#else
    !exclusive && seen + down + (amount < 0 -> amount : 0) >= 0 && seen + up + (amount > 0 -> amount : 0) <= MAX ->
#endif
    reserve();
    rivalled[_pid] = seenAt < foreignAt; /* its locks date from the version that it saw */
    image = seen; base = seenAt;
#ifdef NO_SEAL_RULE
    sealed = true
#else
    sealed = applier == NOBODY
#endif
  }
  if
  :: skip /* it rolls back */
  :: skip; /* it reads the row */
endApply:
    atomic { applier == NOBODY && sealers == 0 -> reclaim(); applier = _pid }
    atomic {
#ifndef NO_BARRIER
      if
      :: sharers > 1 -> version++; writtenAt = version; catchUp()
      :: else
      fi;
#endif
      image = seen; base = seenAt
    }
    atomic {
      if
      :: rivalled[_pid] || tenures[_pid] != tenure
      :: else -> /* no one has added to the row that it read */
        expected = expected + amount; commit(tenures[_pid], image + amount); writtenAt = version
      fi
    }
  :: skip; /* it commits */
again:
    if
    :: sealed
    :: else ->
endSeal:
      atomic { applier == NOBODY -> reclaim(); sealers++; sealing = true; image = seen; base = seenAt }
    fi;
    atomic {
      if
      :: rivalled[_pid]
      :: !rivalled[_pid] && (base < writtenAt || base < floor) && !sealing -> sealed = false; goto again
      :: !rivalled[_pid] && (base < writtenAt || base < floor) && sealing
      :: else ->
#ifdef NO_TOTAL
        total = image + amount;
#else
        total = (totalAt > base -> total : image) + amount;
#endif
        expected = expected + amount; commit(tenures[_pid], total); totalAt = version
      fi
    }
  fi;
  atomic {
    if
    :: tenures[_pid] == tenure ->
#ifndef NO_CATCH_UP
      catchUp();
#endif
      sharers--;
      sealers = sealers - sealing;
      down = down - (amount < 0 -> amount : 0);
      up = up - (amount > 0 -> amount : 0);
      applier = (applier == _pid -> NOBODY : applier)
    :: else
    fi
  }
over:
  skip
}

active proctype assignment() {
end:
  atomic {
#ifdef NO_EXCLUSION
    true ->
#else
    sharers == 0 ->
#endif
    exclusive = true; tenures[WORKS] = tenure; rivalled[WORKS] = seenAt < foreignAt
  }
  atomic {
    if
    :: rivalled[WORKS]
    :: else -> expected = 0; commit(tenures[WORKS], 0); writtenAt = version
    fi;
    if
    :: tenures[WORKS] == tenure -> catchUp(); exclusive = false
    :: else
    fi
  }
}

active proctype crash() {
  atomic { tenure++; catchUp(); down = 0; up = 0; sharers = 0; sealers = 0; applier = NOBODY; exclusive = false }
}

active proctype forgetting() {
  atomic {
#ifndef NO_FLOOR
    floor = totalAt;
#endif
    totalAt = 0; total = 0
  }
}

active proctype reading() {
  atomic { catchUp() }
}
