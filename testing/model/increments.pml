/*
 * Increments that share one row, whose value must stay within 0 and MAX.
 *
 * Each transaction adds an amount of its choice. It reserves headroom, and at its commit adds to the newest value under
 * a lock that only other commits wait for; or it rolls back. One more sets the value outright. The writer may crash once,
 * and forget all locks and reservations. Define a NO_... name to take one rule out.
 */
#define WORKS 3
#define MAX 3
#define NOBODY 9

/* The catalog. locks.pml shows how it knows of a rival's commit. */
short value = 1, expected = 1;
bool rivalled[WORKS + 1];
byte tenures[WORKS + 1];
byte i;

/* The writer. */
short down, up;
byte sharers, applier = NOBODY, tenure;
bool exclusive;

inline commit(own, newValue) {
  value = newValue;
  for (i : 0 .. WORKS) { rivalled[i] = rivalled[i] || tenures[i] != own }
  i = 0;
  assert(value == expected);        /* none is lost */
  assert(0 <= value && value <= MAX) /* the constraint holds */
}

inline reserve() {
  sharers++;
  down = down + (amount < 0 -> amount : 0);
  up = up + (amount > 0 -> amount : 0);
  tenures[_pid] = tenure
}

active [WORKS] proctype increment() {
  short amount, read;
  select(amount : 0 .. 3);
  amount = (amount < 2 -> amount - 2 : amount - 1);
end:
  atomic {
#ifdef NO_HEADROOM
    !exclusive && value + amount >= 0 && value + amount <= MAX ->
#else
    !exclusive && value + down + (amount < 0 -> amount : 0) >= 0 && value + up + (amount > 0 -> amount : 0) <= MAX ->
#endif
    reserve();
    rivalled[_pid] = false
  }
  if
  :: skip /* it rolls back */
  :: skip;
endApply:
    atomic {
#ifdef NO_APPLY_LOCK
      true ->
#else
      applier == NOBODY ->
#endif
      if
      :: tenures[_pid] == tenure
      :: else -> /* its locks are granted again, or it is refused */
        if
#ifndef NO_RECLAIM_ALONE
        :: sharers > 0 -> goto over
#endif
        :: rivalled[_pid] || exclusive -> goto over
        :: else -> reserve()
        fi
      fi;
      applier = _pid;
      read = value
    }
    atomic {
      if
      :: rivalled[_pid]
      :: else -> expected = expected + amount; commit(tenures[_pid], read + amount)
      fi
    }
  fi;
  atomic {
    if
    :: tenures[_pid] == tenure ->
      sharers--;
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
    exclusive = true; tenures[WORKS] = tenure; rivalled[WORKS] = false
  }
  atomic {
    if
    :: rivalled[WORKS]
    :: else -> expected = 0; commit(tenures[WORKS], 0)
    fi;
    exclusive = false
  }
}

active proctype crash() {
  atomic { tenure++; down = 0; up = 0; sharers = 0; applier = NOBODY; exclusive = false }
}
