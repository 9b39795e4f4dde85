/*
 * Lone writes by key go to their writer in one frame, and to the log in one submit. See journal/decisions/write-batches.md.
 *
 * Two sessions each send a debit of one row, which may not overdraw it. The proxy carries out a decision that it made earlier, on a right
 * that may be revoked. It either confirms that by a read point, or has the commit carry it. Each statement has its own commit id, which
 * the proxy chose. The frame may be late, its answers come one by one, and the proxy may give up on either statement at any time. A third
 * client holds the second statement's row, and waits for the first session. The table may flip, and the writer may crash.
 * Define a NO_... name to take one rule out.
 */
#define SESSIONS 2
#define UPSETS 2
#define NOBODY 9

mtype = { none, committed, rejected, sentBack, noRows, notSent };

/* The catalog. */
byte tenure, balance = 1, version, lastChain, otherAt;
bool revoked;
mtype outcome[SESSIONS] = none;

/* What the catalog said of a statement's id when its proxy gave up. */
mtype resolved[SESSIONS] = none;

/* The writer, and the answers that it has ready. After a crash it knows nothing of the frame. */
byte writerTenure, chain = 1, head = NOBODY, knownBalance = 1, knownVersion;
bool crashed;
mtype ready[SESSIONS] = none;

/* The second statement's row is held by the third client. The first is for any other row, as far as locks go. */
bool held;

typedef Link { bool appended; byte tenure, read, base, chain, follows };
Link link[SESSIONS];

/* The proxy. */
bool inFrame[SESSIONS], hasPremises[SESSIONS], answered[SESSIONS], heardAny;
mtype heard[SESSIONS] = none;

/* Only for the assertions. */
bool revokedAtStart[SESSIONS], emptySinceStart[SESSIONS];
byte applied[SESSIONS];

inline endChain() {
  head = NOBODY; chain++
}

inline change(by, amount) {
  otherAt = (by == lastChain -> otherAt : version); lastChain = by; version++; balance = balance + amount;
  emptySinceStart[0] = emptySinceStart[0] || balance == 0; emptySinceStart[1] = emptySinceStart[1] || balance == 0
}

inline generalPath() {
  if
  :: !revoked && balance > 0 -> change(0, -1); applied[_pid]++; assert(applied[_pid] == 1) /* no write is applied twice */
  :: else
  fi
}

inline answer(rows) {
  assert(applied[_pid] == rows);             /* what is acknowledged is saved */
  assert(rows > 0 || emptySinceStart[_pid])  /* "0 rows" was true at some moment of the statement */
}

active [SESSIONS] proctype session() {
  atomic {
    revokedAtStart[_pid] = revoked; emptySinceStart[_pid] = balance == 0;
    if
    :: hasPremises[_pid] = true
#ifdef NO_CHECK_OF_DECISION
    :: skip
#else
    :: !revoked /* Its read point has the decision's definitions. */
#endif
    fi;
    inFrame[_pid] = true
  }
  if
  :: atomic { heard[_pid] == sentBack || heard[_pid] == notSent || resolved[_pid] == rejected -> generalPath() }
  :: atomic { heard[_pid] == noRows -> answer(0) }
  /* If the writer's answer is lost, the commit itself gives it. */
  :: atomic { heard[_pid] == committed || resolved[_pid] == committed -> answer(1) }
  fi;
  answered[_pid] = true
}

#define awaits(id) (inFrame[id] && heard[id] == none && resolved[id] == none)

/* The proxy stops waiting for the writer. It never does so while the third client waits, which takes no fault. */
inline giveUp(id) {
  awaits(id) && (!held || crashed) ->
#ifdef NO_RESOLVING
  heard[id] = sentBack
#else
  resolved[id] = (outcome[id] == committed -> committed : rejected)
#endif
}

inline hear(id) {
  awaits(id) && ready[id] != none && !crashed -> heard[id] = ready[id]; heardAny = true
}

/* The request for the further answers cannot be sent. */
inline failToAsk(id) {
  awaits(id) && heardAny && crashed ->
#ifdef NO_DOUBT_AFTER_AN_ANSWER
  heard[id] = notSent
#else
  giveUp(id)
#endif
}

inline runStatement(id) {
  link[id].read = (head == NOBODY -> knownBalance : link[head % SESSIONS].read - 1);
  if
  :: id == 1 && held -> ready[id] = sentBack
#ifdef NO_SENDING_BACK
  :: !(id == 1 && held) && link[id].read == 0 -> ready[id] = noRows
#else
  :: !(id == 1 && held) && link[id].read == 0 -> ready[id] = sentBack
#endif
  :: else ->
    link[id].appended = true; link[id].tenure = writerTenure; link[id].chain = chain; link[id].follows = head;
    link[id].base = (head == NOBODY -> knownVersion : link[head % SESSIONS].base);
    head = id;
#ifdef NO_WAITING
    ready[id] = committed
#endif
  fi
}

active proctype writer() {
end:
  atomic {
#ifdef NO_SETTING_ASIDE
    !held &&
#endif
    inFrame[0] && inFrame[1] && !crashed ->
    if
    :: writerTenure == tenure -> knownBalance = balance; knownVersion = version
    :: skip /* It need not have heard of another writer's commits. */
    fi;
    runStatement(0); runStatement(1)
  }
}

active proctype holder() {
  if
  :: held = true; answered[0]; held = false
  :: skip
  fi
}

inline apply(id) {
  link[id].appended && outcome[id] == none ->
  if
#ifndef NO_ID_MEMORY
  :: resolved[id] == rejected -> outcome[id] = rejected
#endif
#ifndef NO_FENCE
  :: link[id].tenure != tenure -> outcome[id] = rejected
#endif
#ifndef NO_PREMISES
  :: hasPremises[id] && revoked -> outcome[id] = rejected
#endif
#ifndef NO_ORDER
  :: link[id].follows != NOBODY && outcome[link[id].follows % SESSIONS] != committed -> outcome[id] = rejected
#endif
#ifndef NO_ROWS
  :: (link[id].chain == lastChain -> otherAt : version) > link[id].base -> outcome[id] = rejected
#endif
  :: else ->
    assert(link[id].tenure == tenure); /* no write under a stale epoch */
    assert(!revokedAtStart[id]);       /* a revoked right holds for every later statement */
    assert(link[id].read == balance);  /* no lost update */
    change(link[id].chain, -1);
    applied[id]++; assert(applied[id] == 1);
    outcome[id] = committed
  fi;
  ready[id] = (outcome[id] == committed -> committed : sentBack)
}

active proctype cluster() {
  byte upsets, credits;
end:
  do
  :: d_step { apply(0) }
  :: d_step { apply(1) }
  :: d_step { hear(0) }
  :: d_step { hear(1) }
  :: d_step { giveUp(0) }
  :: d_step { giveUp(1) }
  :: d_step { failToAsk(0) }
  :: d_step { failToAsk(1) }
  :: d_step { credits < 2 -> credits++; change(0, 1) } /* Another proxy's client. */
  :: d_step { upsets < UPSETS -> upsets++; revoked = true }
  :: d_step { upsets < UPSETS -> upsets++; tenure++ }
  :: d_step { writerTenure != tenure -> writerTenure = tenure; endChain() }
  :: d_step { upsets < UPSETS && !crashed -> upsets++; crashed = true; endChain() }
  od
}
