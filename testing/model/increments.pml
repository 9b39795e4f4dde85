/*
 * Increments that take turns at one row, whose value must stay within 0 and MAX. No client may be able to tell: each
 * commits, reads or is answered only once the one before it is over, just as if it had waited for the row's lock.
 *
 * Each transaction takes the turn, reserves headroom at the writer, and gets a seal: the row at the writer's version, its
 * amount, and whom it follows. It sends that to the catalog and passes the turn on. The catalog adds the amount to the
 * newest value, if that is the predecessor's. Or it first reads the row, or rolls back. One more sets the value outright.
 * The writer hears of commits late, and may crash once and forget all locks and reservations. The catalog may forget the
 * row's total. Define a NO_... name to take one rule out.
 */
#define WORKS 2
#define MAX 3
#define NOBODY 9

/* The catalog. locks.pml shows how it knows of a rival's commit. */
short value = 1, expected = 1, total;
byte version, foreignAt, totalAt, writtenAt, floor, lastAdder = NOBODY;
bool rivalled[WORKS + 1];
byte tenures[WORKS + 1];
byte i;

/* Whether a transaction has committed, or never will. */
bool decided[WORKS];

/* The writer. */
short seen = 1, down, up;
byte seenAt, sharers, turn = NOBODY, latest = NOBODY, tenure;
bool exclusive;

#define UNBROKEN (tenures[_pid] == tenure)
#define IN_ORDER (follows == NOBODY || decided[follows] || !UNBROKEN)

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
  tenures[_pid] = tenure;
  latest = _pid
}

/* After a crash its locks are granted again, or it is refused. */
inline reclaim() {
  if
  :: UNBROKEN
  :: else ->
    if
#ifndef NO_RECLAIM_ALONE
    :: sharers > 0 -> goto over
#endif
    :: rivalled[_pid] || exclusive -> goto over
    :: else -> catchUp(); reserve(); follows = NOBODY
    fi
  fi
}

/* The writer has heard of the end of the one before. */
#define FIRST (follows == NOBODY || !UNBROKEN || sharers == 1 || latest != _pid)

active [WORKS] proctype increment() {
  short amount, image;
  byte base, follows;
  bool resealed;
  select(amount : 0 .. 3);
  amount = (amount < 2 -> amount - 2 : amount - 1);
end:
  atomic {
    !exclusive && turn == NOBODY &&
#ifdef NO_HEADROOM
    seen + amount >= 0 && seen + amount <= MAX ->
#else
    seen + down + (amount < 0 -> amount : 0) >= 0 && seen + up + (amount > 0 -> amount : 0) <= MAX ->
#endif
    turn = _pid;
    follows = (sharers > 0 -> latest : NOBODY);
    reserve();
    rivalled[_pid] = seenAt < foreignAt; /* its locks date from the version that it saw */
    image = seen; base = seenAt
  }
  if
  :: skip; /* it reads the row, or is about to answer its client */
endSettle:
    atomic {
#ifndef NO_SETTLING
      FIRST ->
#endif
      reclaim(); assert(IN_ORDER); image = seen
    }
    atomic {
      if
      :: skip /* it rolls back */
      :: !rivalled[_pid] && UNBROKEN ->
        expected = expected + amount; commit(tenures[_pid], image + amount); writtenAt = version
      fi
    }
  :: atomic { turn = (turn == _pid -> NOBODY : turn) } /* it has sent its commit */
again:
    atomic {
      if
      :: rivalled[_pid]
      :: !rivalled[_pid] && (base < writtenAt || base < floor) && resealed
      :: !rivalled[_pid] && (base < writtenAt || base < floor) && !resealed -> goto endSeal
#ifndef NO_ORDER
      :: !rivalled[_pid] && follows != NOBODY && lastAdder != follows -> goto endSeal
#endif
      :: else ->
        assert(IN_ORDER);
#ifdef NO_TOTAL
        total = image + amount;
#else
        total = (totalAt > base -> total : image) + amount;
#endif
        expected = expected + amount; commit(tenures[_pid], total); totalAt = version; lastAdder = _pid
      fi;
      decided[_pid] = true;
      goto ended
    }
endSeal:
    atomic { FIRST -> reclaim(); follows = NOBODY; resealed = true; image = seen; base = seenAt; goto again }
  fi;
ended:
  atomic {
    decided[_pid] = true;
    if
    :: UNBROKEN ->
#ifndef NO_CATCH_UP
      catchUp();
#endif
      sharers--;
      down = down - (amount < 0 -> amount : 0);
      up = up - (amount > 0 -> amount : 0);
      turn = (turn == _pid -> NOBODY : turn)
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
  atomic { tenure++; catchUp(); down = 0; up = 0; sharers = 0; turn = NOBODY; exclusive = false }
}

active proctype forgetting() {
  atomic {
    floor = totalAt;
    totalAt = 0; total = 0; lastAdder = NOBODY
  }
}

active proctype reading() {
  atomic { catchUp() }
}
