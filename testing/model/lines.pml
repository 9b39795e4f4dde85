/*
 * A lane's batches over two writers overlap. See journal/decisions/guest-links.md.
 *
 * Each of two batches has one piece, which adds one to the partner's row or only reads it. The partner seals that as a link of a guest
 * chain, and keeps its lock until it hears the outcome. The next batch of the same line passes that lock, and reads the row that the
 * first has left. Another client changes the row statement by statement. The table may flip, the partner may crash or take the leader
 * for silent, and a second writer may commit. Commits reach the log in any order. The leader's own links are in pieces.pml.
 * Define a NO_... name to take one rule out. With OVERLAP, a violation shows that a piece does commit on top of a pending one.
 */
#define PIECES 2
#define UPSETS 2
#define NOBODY 9
#define STRANGER 8

mtype = { none, committed, rejected };

/* The catalog. A version is also a position. It knows who wrote last, and the version after the last write by another. */
byte epoch, value, version, lastChain, otherChainAt, lastTenure, otherTenureAt, nextLink[6];
mtype outcome[PIECES] = none;

/* The partner: its head, its locks, and the line with its guest chain. */
byte writerEpoch, tenure, headValue, headVersion, chain = 1, chainLink, pending = NOBODY;
bool open[PIECES], followed[PIECES], swept[PIECES], heldByOther, broken, failed;

typedef Seal { bool made, linked, changes, overlaps; byte epoch, tenure, since, read, base, chain, link };
Seal seal[PIECES];
bool sent[PIECES];
byte turn;

inline catchUp() {
  headValue = value; headVersion = version
}

inline write(by, under, changing) {
  otherChainAt = (by == lastChain -> otherChainAt : version); lastChain = by;
  otherTenureAt = (under == lastTenure -> otherTenureAt : version); lastTenure = under;
  version++; value = value + changing
}

/* Its seal has been sent, so later ones build on it. */
inline follow(id) {
  if
  :: open[id] && sent[id] && !followed[id] ->
    followed[id] = true; chainLink = chainLink + seal[id].linked; pending = (seal[id].changes -> id : pending)
  :: else
  fi
}

inline close(id) {
  pending = (pending == id -> NOBODY : pending); open[id] = false;
  if
  :: broken && !open[0] && !open[1] -> broken = false; chain++; chainLink = 0
  :: else
  fi
}

active [PIECES] proctype batch() {
  bool sawPending;
  atomic {
    turn == _pid && !heldByOther -> select(sawPending : 0 .. 1); seal[_pid].changes = sawPending;
    follow(0); open[_pid] = true; seal[_pid].since = headVersion; sawPending = false
  }
  atomic {
    sawPending = pending != NOBODY; seal[_pid].overlaps = sawPending && outcome[0] == none;
    seal[_pid].read = (sawPending -> seal[0].read + 1 : headValue); seal[_pid].base = headVersion;
#ifndef NO_OLD_SINCE
    seal[_pid].since = (sawPending -> seal[0].since : seal[_pid].since)
#endif
  }
  atomic {
    if
#ifdef NO_BREAKING
    :: open[_pid] && (sawPending || seal[_pid].read == headValue) ->
#else
    :: open[_pid] && !broken && (sawPending || seal[_pid].read == headValue) ->
#endif
      seal[_pid].made = true; seal[_pid].epoch = writerEpoch; seal[_pid].tenure = tenure; seal[_pid].base = headVersion;
      seal[_pid].chain = chain; seal[_pid].link = chainLink;
#ifdef NO_EMPTY_LINK
      seal[_pid].linked = seal[_pid].changes
#else
      seal[_pid].linked = seal[_pid].changes || sawPending
#endif
    :: else
    fi;
    sawPending = false
  }
  /* The leader may find that the piece must wait. */
  atomic {
    if
    :: seal[_pid].made -> sent[_pid] = true
    :: outcome[_pid] = rejected
    fi;
    turn++
  }
#ifdef NO_KEEPING
  atomic { follow(_pid); open[_pid] = false }
#endif
  if
  :: atomic {
      outcome[_pid] != none -> follow(_pid);
      if
      :: open[_pid] && outcome[_pid] == committed ->
#ifndef NO_CATCHING_UP
        catchUp();
#endif
        close(_pid)
      :: open[_pid] && outcome[_pid] == rejected -> broken = broken || sent[_pid]; close(_pid)
      :: else
      fi
    }
  /* The leader dies. */
  :: failed = true
  fi
}

active proctype other() {
  byte read, base, under;
  atomic { !open[0] && !open[1] -> heldByOther = true; read = headValue; base = headVersion; under = tenure }
  atomic {
    writerEpoch == epoch ->
    if
    :: read != value || (under != lastTenure && version > base) -> assert(failed) /* no 40001 without a fault */
    :: else -> write(0, under, true)
    fi;
    catchUp(); heldByOther = false; read = 0; base = 0; under = 0
  }
}

inline apply(id) {
  sent[id] && outcome[id] == none ->
  if
#ifndef NO_FENCE
  :: seal[id].linked && seal[id].epoch != epoch -> outcome[id] = rejected
#endif
#ifndef NO_ORDER
  :: seal[id].linked && seal[id].link != nextLink[seal[id].chain] -> outcome[id] = rejected
#endif
  :: seal[id].changes && (seal[id].chain == lastChain -> otherChainAt : version) > seal[id].base -> outcome[id] = rejected
#ifndef NO_TRACE
  :: (seal[id].tenure == lastTenure -> otherTenureAt : version) > seal[id].since -> outcome[id] = rejected
#endif
  :: else ->
    assert(!seal[id].changes || seal[id].epoch == epoch); /* no write under a stale epoch */
    /* No lost update, and no read of a row that was never saved. A later piece of the line may pass one that only reads. */
    assert(seal[id].read == value || (!seal[id].linked && id == 0 && outcome[1] == committed && seal[id].read + seal[1].changes == value));
#ifdef OVERLAP
    assert(!seal[id].overlaps);
#endif
    outcome[id] = committed;
    nextLink[seal[id].chain] = nextLink[seal[id].chain] + seal[id].linked;
    if
    :: seal[id].linked -> write(seal[id].chain, seal[id].tenure, seal[id].changes)
    :: else
    fi
  fi
}

/* The partner frees the lock of a batch of which it hears nothing, though its commit may yet apply. */
inline sweep(id) {
  open[id] && failed ->
  if
  :: !swept[id] -> swept[id] = true; follow(id); broken = true; pending = (pending == id -> NOBODY : pending)
  :: else -> catchUp(); tenure++; close(id)
  fi
}

active proctype cluster() {
  byte upsets;
end:
  do
  :: d_step { apply(0) }
  :: d_step { apply(1) }
  :: d_step { sent[0] && outcome[0] == none -> outcome[0] = rejected } /* Its proxy cancels it. */
  :: d_step { headVersion != version -> catchUp() }
#ifndef NO_SWEEPING
  :: d_step { sweep(0) }
  :: d_step { sweep(1) }
#endif
  :: d_step { upsets < UPSETS -> upsets++; failed = true }
  :: d_step { upsets < UPSETS -> upsets++; epoch++ }
  /* The locks pass to the new writer, and the line does not. */
  :: d_step { writerEpoch != epoch -> writerEpoch = epoch; catchUp(); broken = broken || open[0] || open[1] }
  :: d_step { upsets < UPSETS -> upsets++; failed = true; write(STRANGER, STRANGER, true) }
  :: d_step {
      upsets < UPSETS -> upsets++; failed = true; writerEpoch = epoch; tenure++; catchUp();
      open[0] = false; open[1] = false; pending = NOBODY; broken = false; chain++; chainLink = 0
    }
  od
}
