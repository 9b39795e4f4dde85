/*
 * Commit, flip, resolve and hand-over, over a log that is taken to be correct (rejoin.pml covers that).
 *
 * Two transactions each add one to the same row. Each may try twice, under different ids. A request may wait in the
 * network for any time, and arrive more than once. An administrator flips the table, with or without distrust.
 * Define a NO_... name to take one rule out.
 */
#define WORKS 2
#define TRIES 2
#define IDS (WORKS * TRIES)
#define FLIPS 2

mtype = { none, committed, rejected };

/* The catalog. The engine is the epoch's parity, so two flips return to the first engine. */
byte epoch = 1, trustedSince = 1, version, rowWrittenAt, floor, value;
mtype outcome[IDS] = none;

/* Sealed parts in the network. */
typedef Part { bool sent; byte sealedEpoch, computedEpoch, base, newValue };
Part part[IDS];

byte applied[WORKS];

inline apply(id) {
  if
#ifndef NO_ID_MEMORY
  :: outcome[id] != none
#else
  :: false
#endif
  :: else ->
    if
#if defined(NO_EPOCH)
    :: part[id].sealedEpoch % 2 != epoch % 2 -> outcome[id] = rejected
#elif !defined(NO_FENCE)
    :: part[id].sealedEpoch != epoch -> outcome[id] = rejected
#endif
#ifndef NO_DISTRUST
    :: part[id].computedEpoch < trustedSince -> outcome[id] = rejected
#endif
#ifndef NO_FLOOR
    :: part[id].base < floor -> outcome[id] = rejected
#endif
#ifndef NO_ROWS
    :: part[id].base < rowWrittenAt -> outcome[id] = rejected
#endif
    :: else ->
      assert(part[id].sealedEpoch == epoch);          /* no write under a stale epoch */
      assert(part[id].computedEpoch >= trustedSince); /* no distrusted work */
      assert(part[id].newValue == value + 1);         /* no lost update */
      assert(applied[id / TRIES] == 0);               /* no work applied twice */
      applied[id / TRIES]++;
      value = part[id].newValue;
      version++;
      rowWrittenAt = version;
      outcome[id] = committed
    fi
  fi
}

active [WORKS] proctype transaction() {
  byte id = _pid * TRIES, computedEpoch, base, newValue;
compute:
  atomic { computedEpoch = epoch; base = version; newValue = value + 1 }
seal:
  atomic {
    part[id].sealedEpoch = epoch;
    part[id].computedEpoch = computedEpoch;
    part[id].base = base;
    part[id].newValue = newValue;
    part[id].sent = true
  }
  /* The outcome arrives, or the wait ends and the id is resolved. */
  atomic {
    if
    :: outcome[id] == committed -> goto done
    :: outcome[id] == rejected
    :: outcome[id] == none ->
#ifndef NO_CANCEL
      outcome[id] = rejected
#else
      skip
#endif
    fi
  }
  if
  :: (id + 1) % TRIES != 0 -> id++; goto seal    /* hand the staged work to the present owner */
  :: (id + 1) % TRIES != 0 -> id++; goto compute /* or run it again */
  :: skip
  fi;
done:
  /* What the client is told stays true. */
  assert(applied[_pid] == (outcome[id] == committed -> 1 : 0))
}

active proctype catalog() {
  byte id;
end:
  do
  :: atomic {
      select(id : 0 .. IDS - 1);
      if
      :: part[id].sent -> apply(id)
      :: else
      fi;
      id = 0
    }
  :: atomic { rowWrittenAt > 0 -> floor = rowWrittenAt; rowWrittenAt = 0 } /* forget the key */
  :: atomic {
      epoch <= FLIPS -> epoch++; version++;
      if
      :: trustedSince = epoch
      :: skip
      fi
    }
  od
}
