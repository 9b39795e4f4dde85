/*
 * Two locks of one table, where a writer takes one from a silent holder and the other's holder goes on.
 *
 * Each transaction takes a lock, reads that lock's counter elsewhere, and commits the counter plus one. A commit can arrive
 * at any time, also after its lock has gone. A stand-in grants the same locks under a lineage of its own. Flips are in
 * locks.pml. Define a NO_... name to take one rule out.
 */
#define WORKS 3
#define REVOCATIONS 2
#define NOBODY 9
#define NEVER 99

/* The first two transactions want one lock, and the third wants the other. */
#define KEY (_pid / 2)

/* The writer's tenures count up from FIRST. */
#define FIRST 10
#define STAND_IN 20
#define lineage(tenure) ((tenure) / 10)

byte position = 1, lastTenure, lastAt, otherAt, lineageSince, counter[2];
#define otherAfter(tenure, since) ((tenure == lastTenure -> otherAt : lastAt) > since)

typedef Revoked { byte from, key, seenThrough, lastChance }
Revoked revoked[REVOCATIONS];
byte rank;
byte holder[2] = NOBODY;
bool everFreed[2], stoodIn;

/* Locks that were held side by side have no conflict. One that was ever taken may not have been held then. */
#ifdef NO_UNBROKEN_HOLD
#define wasTaken false
#else
#define wasTaken ((rank > 0 && revoked[0].from == _pid) || (rank > 1 && revoked[1].from == _pid))
#endif
#define heldBeside(i) (granted <= FIRST + i && !wasTaken)

inline observe(i) {
  for (i : 0 .. REVOCATIONS - 1) {
    if
    :: lineage(lastTenure) == lineage(FIRST) && FIRST + i < lastTenure && otherAt < revoked[i].lastChance ->
      revoked[i].lastChance = otherAt
    :: else
    fi
  }
  i = 0
}

active [WORKS] proctype transaction() {
  byte own, granted, since, read, i;
  bool exposed;
end:
  atomic {
    if
    :: holder[KEY] == NOBODY -> holder[KEY] = _pid; own = FIRST + rank
    :: stoodIn = true; own = STAND_IN + 10 * _pid
    fi;
    granted = own; since = position
  }
  read = counter[KEY];
  do
  :: atomic { /* the lock is granted again, or was there all along */
      holder[KEY] == NOBODY || holder[KEY] == _pid -> holder[KEY] = _pid
    }
    atomic {
      observe(i);
      exposed = lineage(own) != lineage(FIRST) || lineage(lastTenure) != lineage(FIRST);
#ifndef NO_LINEAGE_CHECK
      exposed = exposed || lineageSince > since;
#endif
      for (i : 0 .. REVOCATIONS - 1) {
#ifndef NO_VICTIMS
        exposed = exposed || (i < rank && FIRST + i >= own && revoked[i].from == _pid);
#endif
#ifndef NO_LATE_COMMITS
        exposed = exposed || (i < rank && !heldBeside(i) && revoked[i].key == KEY
          && revoked[i].lastChance > since && revoked[i].lastChance > revoked[i].seenThrough && lastAt > revoked[i].seenThrough);
#endif
      }
      if
      :: holder[KEY] != _pid || (exposed && otherAfter(own, since)) ->
        assert(everFreed[KEY] || stoodIn); /* a bystander loses nothing */
        break
      :: else -> own = FIRST + rank; since = position; exposed = false; assert(counter[KEY] == read)
      fi
    }
  :: atomic { /* the commit */
      !otherAfter(own, since) ->
      assert(counter[KEY] == read); /* no lost update */
      counter[KEY] = read + 1;
      position++;
      lineageSince = (lineage(own) == lineage(lastTenure) -> lineageSince : lastAt);
      otherAt = (own == lastTenure -> otherAt : lastAt);
      lastTenure = own; lastAt = position;
      break
    }
  od;
  atomic { holder[KEY] = (holder[KEY] == _pid -> NOBODY : holder[KEY]); own = 0; granted = 0; since = 0; read = 0; exposed = false }
}

active proctype silences() {
  byte k, i, seen;
  do
  :: atomic { rank < REVOCATIONS -> observe(i); seen = position }
    atomic {
      select(k : 0 .. 1);
      if
      :: holder[k] != NOBODY ->
        revoked[rank].from = holder[k]; revoked[rank].key = k;
        revoked[rank].seenThrough = seen; revoked[rank].lastChance = NEVER;
        holder[k] = NOBODY; everFreed[k] = true; rank++
      :: else
      fi;
      k = 0; seen = 0
    }
  :: break
  od
}
