/*
 * Writes by key go to their writer in one frame, and to the log in one submit. See journal/decisions/batch-rules.md.
 *
 * Two sessions each send a debit of one row, which may not overdraw it. The proxy carries out a decision that it made earlier: the plan's
 * handle at the writer, and the definitions that gave the right to run it. Each statement has its own commit id, which the proxy chose.
 * The frame may be late, and the proxy may give up on either statement at any time. A third client holds the row in a transaction, and
 * waits for the first session. The right may be revoked, the table may flip, and the writer may crash.
 * Define a NO_... name to take one rule out.
 */
#define SESSIONS 2
#define UPSETS 2
#define NOBODY 9

mtype = { none, committed, rejected, handedBack, debit, otherPlan };

/* The catalog. */
byte tenure, balance = 1, version, lastChain, otherAt;
bool revoked;
mtype outcome[SESSIONS] = none;

/* The writer. It numbers the plans that are registered with it afresh at each start. */
byte writerTenure, incarnation, chain = 1, head = NOBODY, knownBalance = 1, knownVersion;
mtype planOfHandle = debit;

/* The second statement's row is held by the third client. The first is for any other row, as far as locks go. */
bool held;

/* A statement that would overdraw the row is an empty link. */
typedef Link { bool appended, changes; mtype plan; byte tenure, read, base, chain, follows };
Link link[SESSIONS];
bool inFrame[SESSIONS], answered[SESSIONS], revokedAtStart[SESSIONS];
mtype reply[SESSIONS] = none;
byte applied[SESSIONS], balanceAtStart[SESSIONS];

inline endChain() {
  head = NOBODY; chain++
}

inline change(by, amount) {
  otherAt = (by == lastChain -> otherAt : version); lastChain = by; version++; balance = balance + amount
}

inline generalPath() {
  if
  :: !revoked && balance > 0 -> change(0, -1); applied[_pid]++; assert(applied[_pid] == 1) /* no write is applied twice */
  :: else
  fi
}

active [SESSIONS] proctype session() {
  atomic { inFrame[_pid] = true; revokedAtStart[_pid] = revoked; balanceAtStart[_pid] = balance }
  if
  :: atomic { reply[_pid] == handedBack -> generalPath() }
#ifdef NO_WAITING
  :: atomic { link[_pid].appended && !link[_pid].changes -> assert(balance == 0 || balanceAtStart[_pid] == 0) }
#endif
  :: atomic { outcome[_pid] == rejected -> generalPath() }
  :: atomic { outcome[_pid] == committed -> assert(applied[_pid] == link[_pid].changes) }
  fi;
  answered[_pid] = true
}

/* The proxy stops waiting for the writer. It never does so for the first session while the third client waits, which takes no fault. */
inline giveUp(id) {
  inFrame[id] && outcome[id] == none && reply[id] == none && !held ->
#ifdef NO_RESOLVING
  reply[id] = handedBack
#else
  outcome[id] = rejected
#endif
}

inline runStatement(id) {
  if
#ifndef NO_INCARNATION
  :: incarnation != 0 -> reply[id] = handedBack
#endif
  :: id == 1 && held -> reply[id] = handedBack
  :: else ->
    link[id].appended = true; link[id].plan = planOfHandle; link[id].tenure = writerTenure; link[id].chain = chain; link[id].follows = head;
    link[id].read = (head == NOBODY -> knownBalance : link[head % SESSIONS].read - link[head % SESSIONS].changes);
    link[id].base = (head == NOBODY -> knownVersion : link[head % SESSIONS].base);
    link[id].changes = link[id].read > 0;
    head = id
  fi
}

active proctype writer() {
end:
  atomic {
#ifdef NO_SETTING_ASIDE
    !held &&
#endif
    inFrame[0] && inFrame[1] ->
    if
    :: writerTenure == tenure -> knownBalance = balance; knownVersion = version
    :: else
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
#ifdef NO_ID_MEMORY
  link[id].appended && outcome[id] != committed ->
#else
  link[id].appended && outcome[id] == none ->
#endif
  if
#ifdef NO_CONFIRMING
  :: !link[id].changes -> assert(balance == 0 || balanceAtStart[id] == 0); outcome[id] = committed
#endif
#ifndef NO_FENCE
  :: link[id].tenure != tenure -> outcome[id] = rejected
#endif
#ifndef NO_PREMISES
  :: revoked -> outcome[id] = rejected
#endif
#ifndef NO_ORDER
  :: link[id].follows != NOBODY && outcome[link[id].follows % SESSIONS] != committed -> outcome[id] = rejected
#endif
#ifndef NO_ROWS
  :: (link[id].chain == lastChain -> otherAt : version) > link[id].base -> outcome[id] = rejected
#endif
  :: else ->
    assert(link[id].plan == debit);    /* it is the statement that the client sent */
    assert(link[id].tenure == tenure); /* no write under a stale epoch */
    assert(!revokedAtStart[id]);       /* a revoked right holds for every later statement */
    assert(link[id].read == balance);  /* no lost update, and no error that rests on what never was */
    change(link[id].chain, -link[id].changes);
    applied[id] = applied[id] + link[id].changes; assert(applied[id] <= 1);
    outcome[id] = committed
  fi
}

active proctype cluster() {
  byte upsets;
  bool credited;
end:
  do
  :: d_step { apply(0) }
  :: d_step { apply(1) }
  :: d_step { giveUp(0) }
  :: d_step { giveUp(1) }
  :: d_step { !credited -> credited = true; change(0, 1) } /* Another proxy's client. */
  :: d_step { upsets < UPSETS -> upsets++; revoked = true }
  :: d_step { upsets < UPSETS -> upsets++; tenure++ }
  :: d_step { writerTenure != tenure -> writerTenure = tenure; endChain() }
  :: d_step { upsets < UPSETS -> upsets++; incarnation++; planOfHandle = otherPlan; endChain() }
  od
}
